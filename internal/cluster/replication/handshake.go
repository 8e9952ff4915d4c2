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
	rt := p.runtime
	return &hello{
		Version:     rt.config.clusterVersion,
		Node:        rt.config.NodeID,
		IsSnapshot:  isSnapshot,
		Disk:        rt.identity.Disk,
		Incarnation: rt.identity.getIncarnation(),
		Founding:    rt.founding,
		Witnesses:   slices.Clone(p.witnesses),
	}
}

func (p *peer) validateHello(received *hello) error {
	own := p.runtime.founding
	switch {
	case received.Version != p.runtime.config.clusterVersion:
		return fmt.Errorf("cluster version is %d, expected %d", received.Version, p.runtime.config.clusterVersion)
	case received.Node != p.node || p.node == p.runtime.config.NodeID:
		return fmt.Errorf("it has node id %d, and this node has id %d", received.Node, p.runtime.config.NodeID)
	case own != nil && received.Founding != nil && own.ClusterID != received.Founding.ClusterID:
		return fmt.Errorf("cluster id is %x, expected %x", received.Founding.ClusterID, own.ClusterID)
	}
	return nil
}

// receiveHello learns from received, and returns an error unless its connection may be used.
func (p *peer) receiveHello(received *hello) error {
	rt := p.runtime
	if err := p.validateHello(received); err != nil {
		refusalLogLimiter.Do(func() { slog.Error("refusing a replication peer", "peer", p.node, "error", err.Error()) })
		return err
	}
	if p.disk != received.Disk || p.incarnation != received.Incarnation {
		p.disconnect()
		p.disk, p.incarnation, p.echo = received.Disk, received.Incarnation, 0
		p.latency = latencyMeter{}
	}
	if slices.ContainsFunc(received.Witnesses, rt.identity.isContradictedBy) || rt.isMissingVoter(p.node) {
		rt.retireDisk(p.node)
	}
	if rt.founding == nil && received.Founding != nil {
		rt.adoptFounding(received.Founding)
	}
	if rt.founding == nil || received.Founding == nil {
		rt.tickFounding()
		return errRedial
	}
	return nil
}

// dialPeer opens a connection and exchanges hellos. On success it has called accept on the loop.
func (rt *Runtime) dialPeer(p *peer, sent *hello, accept func(*connection)) (*connection, error) {
	ctx, cancel := context.WithTimeout(rt.ctx, handshakeTimeout)
	defer cancel()
	stream, err := rt.config.Dial(ctx, p.node)
	if err != nil {
		return nil, err
	}
	c := newConnection(rt.ctx, stream)
	defer context.AfterFunc(ctx, c.close)()
	var received *hello
	if err = c.writeRecord(sent); err == nil {
		received, err = readRecord[hello](c)
	}
	if err == nil {
		err = rt.callOnLoop(func() error {
			if err := p.receiveHello(received); err != nil {
				return err
			}
			if sent.Founding == nil || sent.Disk != rt.identity.Disk {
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
	rt := p.runtime
	if p.isDialing || rt.now-p.dialTime < redialInterval {
		return
	}
	p.isDialing = true
	sent := p.makeHello(false)
	rt.goroutines.Go(func() {
		c, err := rt.dialPeer(p, sent, func(c *connection) {
			rt.startFrameWriter(c)
			p.outbound, p.isDialing, p.dialTime = c, false, rt.now
			p.openFrame()
		})
		if err != nil {
			slog.Debug("cannot connect to a replication peer", "peer", p.node, "error", err.Error())
			rt.postEvent(func() { p.isDialing, p.dialTime = false, rt.now })
			return
		}
		logConnectionEnd(p.node, rt.readFrames(p, c))
	})
}

// startFrameWriter runs on the loop, after this node's hello has been written to c.
func (rt *Runtime) startFrameWriter(c *connection) {
	c.frames, c.spare = make(chan []byte, maxQueuedFrames), make(chan []byte, maxSpareBuffers)
	rt.goroutines.Go(c.writeFrames)
}

func logConnectionEnd(node NodeID, err error) {
	if err != nil {
		slog.Debug("a replication connection ended", "peer", node, "error", err.Error())
	}
}

// ServePeer serves a stream that the authenticated node from has opened with Config.Dial. It
// returns, and closes stream, when the stream or the runtime ends.
func (rt *Runtime) ServePeer(from NodeID, stream net.Conn) {
	c := newConnection(rt.ctx, stream)
	defer c.close()
	logConnectionEnd(from, rt.serveConnection(from, c))
}

func (rt *Runtime) serveConnection(from NodeID, c *connection) error {
	timeout := time.AfterFunc(handshakeTimeout, c.close)
	received, err := readRecord[hello](c)
	timeout.Stop()
	if err != nil {
		return err
	}
	var sender *peer
	var reply *hello
	err = rt.callOnLoop(func() error {
		sender = rt.getPeer(from)
		err := sender.receiveHello(received)
		reply = sender.makeHello(false)
		if err == nil && !received.IsSnapshot {
			sender.closeInbound()
			sender.inbound = c
		}
		// Close waits for this connection.
		rt.goroutines.Add(1)
		return err
	})
	if reply == nil {
		return err
	}
	defer rt.goroutines.Done()
	if err := errors.Join(err, c.writeRecord(reply)); err != nil {
		return err
	}
	if received.IsSnapshot {
		return rt.receiveSnapshot(c)
	}
	rt.postEvent(func() { rt.startFrameWriter(c) })
	return rt.readFrames(sender, c)
}

func (rt *Runtime) readFrames(sender *peer, c *connection) error {
	defer rt.postEvent(func() { sender.closeConnection(c) })
	for {
		body, err := c.readBlock(maxFrameBytes)
		if err != nil {
			return err
		}
		header, messages, err := decodeFrame(body, sender.node, rt.config.NodeID)
		if err != nil {
			return err
		}
		rt.runEvent(func() { sender.receiveFrame(c, header, messages) })
	}
}
