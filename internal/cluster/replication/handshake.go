package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const handshakeTimeout = 2 * time.Second

var (
	// errRedial ends a connection whose hellos are outdated, or come from a node without a cluster.
	errRedial         = errors.New("the connection must be opened again")
	refusalLogLimiter = rate.Sometimes{Interval: 10 * time.Second}
)

func (p *peer) makeHello(isSnapshot bool) *hello {
	h := p.host
	return &hello{
		Version:     h.config.clusterVersion,
		Node:        h.config.NodeID,
		IsSnapshot:  isSnapshot,
		Disk:        h.identity.Disk,
		Incarnation: h.identity.getIncarnation(),
		Founding:    h.founding,
		Witnesses:   slices.Clone(p.witnesses),
	}
}

func (p *peer) validateHello(received *hello) error {
	own := p.host.founding
	switch {
	case received.Version != p.host.config.clusterVersion:
		return fmt.Errorf("cluster version is %d, expected %d", received.Version, p.host.config.clusterVersion)
	case received.Node != p.node || p.node == p.host.config.NodeID:
		return fmt.Errorf("it has node id %d, and this node has id %d", received.Node, p.host.config.NodeID)
	case own != nil && received.Founding != nil && own.ClusterID != received.Founding.ClusterID:
		return fmt.Errorf("cluster id is %x, expected %x", received.Founding.ClusterID, own.ClusterID)
	}
	return nil
}

// receiveHello learns from received, and returns an error unless its connection may be used.
func (p *peer) receiveHello(received *hello) error {
	h := p.host
	if err := p.validateHello(received); err != nil {
		refusalLogLimiter.Do(func() { slog.Error("refusing a replication peer", "peer", p.node, "error", err.Error()) })
		return err
	}
	if p.disk != received.Disk || p.incarnation != received.Incarnation {
		p.disconnect()
		p.disk, p.incarnation, p.echo = received.Disk, received.Incarnation, 0
		p.latency = latencyMeter{}
	}
	if slices.ContainsFunc(received.Witnesses, h.identity.isContradictedBy) {
		h.retireDisk(p.node)
	}
	if h.founding == nil && received.Founding != nil {
		h.adoptFounding(received.Founding)
	}
	if h.founding == nil || received.Founding == nil {
		h.tickFounding()
		return errRedial
	}
	return nil
}

// dialPeer opens a connection and exchanges hellos. On success it has called accept on the loop.
func (h *Host) dialPeer(p *peer, sent *hello, accept func(*connection)) (*connection, error) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	defer cancel()
	stream, err := h.config.Dial(ctx, p.node)
	if err != nil {
		return nil, err
	}
	c := newConnection(h.ctx, stream)
	defer context.AfterFunc(ctx, c.close)()
	var received *hello
	if err = c.writeRecord(sent); err == nil {
		received, err = readRecord[hello](c)
	}
	if err == nil {
		err = h.callOnLoop(func() error {
			if err := p.receiveHello(received); err != nil {
				return err
			}
			if sent.Founding == nil || sent.Disk != h.identity.Disk {
				return errRedial
			}
			accept(c)
			return nil
		})
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (p *peer) startDial() {
	h := p.host
	if p.isDialing || h.now-p.dialTime < redialInterval {
		return
	}
	p.isDialing = true
	sent := p.makeHello(false)
	h.goroutines.Go(func() {
		c, err := h.dialPeer(p, sent, func(c *connection) {
			c.frames, c.spare = make(chan []byte, maxQueuedFrames), make(chan []byte, maxSpareBuffers)
			p.outbound, p.isDialing, p.dialTime = c, false, h.now
			p.openFrame()
			h.goroutines.Go(c.writeFrames)
		})
		if err != nil {
			slog.Debug("cannot connect to a replication peer", "peer", p.node, "error", err.Error())
			h.postEvent(func() { p.isDialing, p.dialTime = false, h.now })
			return
		}
		// The peer sends nothing more, so this read returns when the connection ends.
		_, _ = c.reader.ReadByte()
		h.postEvent(func() {
			if p.outbound == c {
				p.closeOutbound()
			}
		})
	})
}

// ServePeer serves a stream that the authenticated node from has opened with Config.Dial. It
// returns, and closes stream, when the stream or the host ends.
func (h *Host) ServePeer(from NodeID, stream net.Conn) {
	c := newConnection(h.ctx, stream)
	defer c.close()
	if err := h.serveConnection(from, c); err != nil {
		slog.Debug("a replication connection ended", "peer", from, "error", err.Error())
	}
}

func (h *Host) serveConnection(from NodeID, c *connection) error {
	timeout := time.AfterFunc(handshakeTimeout, c.close)
	received, err := readRecord[hello](c)
	timeout.Stop()
	if err != nil {
		return err
	}
	var sender *peer
	var reply *hello
	err = h.callOnLoop(func() error {
		sender = h.getPeer(from)
		err := sender.receiveHello(received)
		reply = sender.makeHello(false)
		if err == nil && !received.IsSnapshot {
			sender.closeInbound()
			sender.inbound = c
		}
		// Close waits for this connection.
		h.goroutines.Add(1)
		return err
	})
	if reply == nil {
		return err
	}
	defer h.goroutines.Done()
	if err := errors.Join(err, c.writeRecord(reply)); err != nil {
		return err
	}
	if received.IsSnapshot {
		return h.receiveSnapshot(c)
	}
	return h.readFrames(sender, c)
}

func (h *Host) readFrames(sender *peer, c *connection) error {
	for {
		body, err := c.readBlock(maxFrameBytes)
		if err != nil {
			return err
		}
		header, messages, err := decodeFrame(body, sender.node, h.config.NodeID)
		if err != nil {
			return err
		}
		h.runEvent(func() { sender.receiveFrame(c, header, messages) })
	}
}
