// Package network owns the network of a benchmark: a TCP relay that gives loopback a round trip, and
// the echo service with which a run measures its network floor.
package network

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	segmentBytes = 64 << 10
	// maxConnectionSegments and maxDelayedSegments bound the bytes in flight. A full queue slows the sender.
	maxConnectionSegments = 1024
	maxDelayedSegments    = 1 << 16

	// The conditions of a degraded link. A lost segment delays its stream by TCP's retransmission timeout.
	degradedDelay         = 100 * time.Millisecond
	degradedLossRate      = 0.02
	retransmissionTimeout = 200*time.Millisecond + degradedDelay
)

// Relay forwards TCP connections, and delays each direction by half of a round trip.
type Relay struct {
	delay time.Duration
	// delayed is in order of due time, because all segments have the same delay.
	delayed    chan *segment
	isDegraded atomic.Bool
}

type segment struct {
	data    []byte // empty at the end of the stream
	dueTime time.Time
	due     chan struct{}
	// extraDelay counts from dueTime.
	extraDelay time.Duration
}

// StartRelay returns a Relay that works until ctx ends.
func StartRelay(ctx context.Context, roundTrip time.Duration) *Relay {
	relay := &Relay{delay: roundTrip / 2, delayed: make(chan *segment, maxDelayedSegments)}
	go relay.deliverSegments(ctx)
	return relay
}

// GetDegradePath returns the HTTP path of `bench network` at which a PUT degrades the relay on address.
func GetDegradePath(address string) string { return "/degraded/" + url.PathEscape(address) }

// DegradeLink adds 100 ms of delay and 2% loss to the traffic toward the target.
func (r *Relay) DegradeLink() { r.isDegraded.Store(true) }

// deliverSegments sleeps in the kernel, because a Go timer in an idle process is up to 1 ms late.
func (r *Relay) deliverSegments(ctx context.Context) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(10*time.Microsecond), 0, 0, 0)
	for {
		select {
		case next := <-r.delayed:
			for remaining := time.Until(next.dueTime); remaining > 0; remaining = time.Until(next.dueTime) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
			}
			close(next.due)
		case <-ctx.Done():
			return
		}
	}
}

// Serve forwards each connection of listener to target, until ctx ends.
func (r *Relay) Serve(ctx context.Context, listener net.Listener, target string) error {
	return serveConnections(ctx, listener, func(client net.Conn) {
		server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
		if err != nil {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		var directions sync.WaitGroup
		for destination, source := range map[net.Conn]net.Conn{server: client, client: server} {
			segments := make(chan *segment, maxConnectionSegments)
			directions.Go(func() { r.readSegments(ctx, source, segments, source == client) })
			directions.Go(func() {
				defer destination.Close()
				defer cancel()
				writeSegments(ctx, destination, segments)
			})
		}
		directions.Wait()
		cancel()
	})
}

func (r *Relay) readSegments(ctx context.Context, source net.Conn, segments chan<- *segment, isTowardTarget bool) {
	buffer := make([]byte, segmentBytes)
	for count := 1; count > 0; {
		count, _ = source.Read(buffer) // an error ends the stream
		next := &segment{bytes.Clone(buffer[:count]), time.Now().Add(r.delay), make(chan struct{}), 0}
		if isTowardTarget && r.isDegraded.Load() {
			if next.extraDelay = degradedDelay; rand.Float64() < degradedLossRate {
				next.extraDelay += retransmissionTimeout
			}
		}
		for _, queue := range []chan<- *segment{segments, r.delayed} {
			select {
			case queue <- next:
			case <-ctx.Done():
				return
			}
		}
	}
}

func writeSegments(ctx context.Context, destination net.Conn, segments <-chan *segment) {
	for {
		var next *segment
		select {
		case next = <-segments:
		case <-ctx.Done():
			return
		}
		select {
		case <-next.due:
		case <-ctx.Done():
			return
		}
		if next.extraDelay > 0 {
			time.Sleep(time.Until(next.dueTime) + next.extraDelay)
		}
		if _, err := destination.Write(next.data); err != nil || len(next.data) == 0 {
			return
		}
	}
}

// ServeEcho returns every received byte to its sender, until ctx ends.
func ServeEcho(ctx context.Context, listener net.Listener) error {
	return serveConnections(ctx, listener, func(client net.Conn) { _, _ = io.Copy(client, client) })
}

func serveConnections(ctx context.Context, listener net.Listener, serve func(net.Conn)) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		client, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer client.Close()
			defer context.AfterFunc(ctx, func() { client.Close() })()
			serve(client)
		}()
	}
}
