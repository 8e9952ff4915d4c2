package remote

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A datagram is a protocol.HandoverSecret and a big-endian waiter id. Only a hash from a gateway gives it
// a meaning, so it needs neither encryption nor a known sender.
const (
	secretBytes   = len(protocol.HandoverSecret{})
	datagramBytes = secretBytes + 8
)

// handoverSocket is opened when the host first waits for a lock.
type handoverSocket struct {
	opening sync.Once
	conn    atomic.Pointer[net.UDPConn]
}

// getHandoverAddress returns where the host receives secrets, or "". It is on the interface that reaches shard.
func (c *Client) getHandoverAddress(ctx context.Context, shard statemachine.ShardID) string {
	if c.handovers.conn.Load() == nil && c.config.DirectHandover {
		if gateway, err := c.router.GetConn(ctx, c.router.GetLeader(shard)); err == nil && !gateway.IsLocal() {
			local, _ := gateway.GetAddresses()
			c.handovers.opening.Do(func() { c.openHandoverSocket(local) })
		}
	}
	if conn := c.handovers.conn.Load(); conn != nil {
		return conn.LocalAddr().String()
	}
	return ""
}

func (c *Client) openHandoverSocket(address netip.Addr) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		slog.Warn("locks pass through the gateways only", "error", err)
		return
	}
	c.handovers.conn.Store(conn)
	context.AfterFunc(c.ctx, func() { conn.Close() })
	go func() { // ends when conn closes
		for datagram := make([]byte, datagramBytes+1); ; {
			length, err := conn.Read(datagram)
			if err != nil {
				return
			}
			if length == datagramBytes {
				c.receiveSecret(binary.BigEndian.Uint64(datagram[secretBytes:]), protocol.HandoverSecret(datagram))
			}
		}
	}()
}

// sendSecret ignores failures, after which the leader grants the lock.
func (s *handoverSocket) sendSecret(
	address string, waiterID uint64, secret protocol.HandoverSecret, simulatedDelay time.Duration,
) {
	conn := s.conn.Load()
	target, err := netip.ParseAddrPort(address)
	if conn == nil || err != nil {
		return
	}
	send := func() { _, _ = conn.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(secret[:], waiterID), target) }
	if simulatedDelay == 0 {
		send()
		return
	}
	dueTime := time.Now().Add(simulatedDelay)
	go func() {
		for remaining := time.Until(dueTime); remaining > 0; remaining = time.Until(dueTime) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // A Go timer is up to 1 ms late.
		}
		send()
	}()
}
