package replication

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A node sends a frame at least this often to the followers of its groups, and to the other members.
	leaderPingInterval = 150 * time.Millisecond
	memberPingInterval = time.Second
	// replyInterval is the silence after which a frame with flagNeedsReply is answered.
	replyInterval = 100 * time.Millisecond
	// A connection whose frames are not echoed for echoTimeout is replaced.
	echoTimeout    = 3 * time.Second
	redialInterval = 90 * time.Millisecond
	// flushFrameBytes is the size at which a frame is sent before the end of the round.
	flushFrameBytes = 256 << 10
)

// peer is what this node knows about another node. The loop owns every field but grant.
type peer struct {
	runtime *Runtime
	node    NodeID
	grant   atomic.Pointer[grant]

	// disk and incarnation come from the last hello, and are 0 before the first.
	disk, incarnation uint64
	isDiskSlow        bool
	witnesses         []witness
	witnessesChanged  bool

	// supportEpoch identifies a period in which no gap between the peer's frames exceeded supportDuration.
	supportEpoch   uint64
	lastHeardTime  time.Duration
	echo           time.Duration
	lastSampleTime time.Duration
	latency        latencyMeter

	// Frames arrive on either connection. See selectConnection.
	inbound, outbound *connection
	isDialing         bool
	// dialTime is the end of the last connection attempt.
	dialTime     time.Duration
	lastSendTime time.Duration
	sentSequence uint64
	// pingInterval is the shortest interval that requireContact was given in this tick, or 0.
	pingInterval time.Duration
	needsReplies bool
	// needsPromptReply applies to the frame of this round.
	needsPromptReply bool
	// frame collects the messages of this round. If it is not nil, the peer is in Runtime.pendingPeers.
	frame []byte
	// deferred holds encoded messages for a later frame.
	deferred       []byte
	sentBatchCount uint64
}

func (rt *Runtime) getPeer(node NodeID) *peer {
	p := rt.peers[node]
	if p == nil {
		p = &peer{runtime: rt, node: node, supportEpoch: newRandomID()}
		p.grant.Store(&grant{})
		if stored := getRegister[witnessList](rt.storage.log, registerWitnesses|node); stored != nil {
			p.witnesses = stored.Witnesses
		}
		rt.peers[node] = p
	}
	return p
}

func (p *peer) wasHeardRecently() bool { return p.runtime.now-p.lastHeardTime <= supportDuration }

// isLive reports whether frames have recently passed in both directions.
func (p *peer) isLive() bool { return p.outbound != nil && p.runtime.now < p.grant.Load().expiry }

// requireContact asks, for the current tick, that frames go to the peer at least every interval.
func (p *peer) requireContact(interval time.Duration) {
	if p.pingInterval == 0 || interval < p.pingInterval {
		p.pingInterval = interval
	}
}

func (p *peer) tick() {
	runtime := p.runtime
	p.sendDeferred()
	p.saveWitnesses()
	p.latency.finishTick(runtime.now)
	if p.outbound != nil && runtime.now-max(p.dialTime, p.grant.Load().expiry-leaderLeaseDuration) > echoTimeout {
		p.closeSelected()
	}
	if p.needsReplies = p.pingInterval > 0; p.needsReplies {
		if p.sentSequence != runtime.writer.durableSequence {
			p.requireContact(leaderPingInterval)
		}
		if p.outbound == nil || runtime.now-p.lastSendTime >= p.pingInterval {
			p.openFrame()
		}
	}
	p.pingInterval = 0
}

// openFrame ensures that this round sends a frame. Without a connection it dials and returns false.
func (p *peer) openFrame() bool {
	if p.outbound == nil {
		p.startDial()
		return false
	}
	if p.frame == nil {
		p.frame = p.selectConnection().getBuffer()
		p.runtime.pendingPeers = append(p.runtime.pendingPeers, p)
	}
	return true
}

// sendMessage drops message if there is no connection. Every protocol retries.
func (p *peer) sendMessage(group GroupID, message *raftpb.Message) {
	if p.openFrame() {
		if p.frame = appendMessage(p.frame, group, message); len(p.frame) >= flushFrameBytes {
			p.flushFrame()
		}
	}
}

func (rt *Runtime) flushFrames() {
	for _, peer := range rt.pendingPeers {
		peer.flushFrame()
	}
	rt.pendingPeers = rt.pendingPeers[:0]
}

func (p *peer) flushFrame() {
	if p.frame == nil {
		return
	}
	runtime := p.runtime
	p.lastSendTime, p.sentSequence = runtime.now, runtime.writer.durableSequence
	header := frameHeader{sendTime: runtime.now, echo: p.echo, supportEpoch: p.supportEpoch, logSequence: p.sentSequence}
	header.latencyEcho = p.latency.takeEcho(runtime.now)
	if p.needsReplies {
		header.flags |= flagNeedsReply
	}
	if p.needsPromptReply {
		header.flags, p.needsPromptReply = header.flags|flagNeedsPromptReply, false
	}
	if runtime.isDiskSlow() {
		header.flags |= flagSlowDisk
	}
	header.encodeInto(p.frame)
	frameCount.Inc()
	if !p.selectConnection().sendFrame(p.frame) {
		p.closeSelected()
	}
	p.frame = nil
}

func (p *peer) receiveFrame(source *connection, header frameHeader, messages []groupMessage) {
	// A frame that was overtaken when the peer changed connections counts as lost.
	if source != p.inbound && source != p.outbound || header.sendTime < p.echo {
		return
	}
	runtime := p.runtime
	if !p.wasHeardRecently() {
		p.supportEpoch++
	}
	p.lastHeardTime, p.echo, p.isDiskSlow = runtime.now, header.sendTime, header.flags&flagSlowDisk != 0
	if header.echo != 0 {
		p.grant.Store(&grant{header.supportEpoch, header.echo + leaderLeaseDuration})
	}
	p.recordWitness(header.logSequence)
	p.sampleClock(header.sendTime)
	p.latency.recordFrame(header, runtime.now)
	isReplyDue := header.flags&flagNeedsReply != 0 && runtime.now-p.lastSendTime >= replyInterval
	if isReplyDue || header.flags&flagNeedsPromptReply != 0 {
		p.openFrame()
	}
	for _, each := range messages {
		runtime.receiveMessage(p, each.group, each.message)
	}
}

// selectConnection prefers the connection that the node with the lower id has dialed. With both
// directions on one connection, TCP's acknowledgements need no packets of their own.
func (p *peer) selectConnection() *connection {
	if p.node < p.runtime.config.NodeID && p.inbound != nil && p.inbound.frames != nil {
		return p.inbound
	}
	return p.outbound
}

// closeSelected closes every connection that selectConnection can return.
func (p *peer) closeSelected() {
	p.closeConnection(p.selectConnection())
	p.closeOutbound()
}

// closeConnection does nothing if c has been replaced.
func (p *peer) closeConnection(c *connection) {
	switch c {
	case p.inbound:
		p.closeInbound()
	case p.outbound:
		p.closeOutbound()
	}
}

func (p *peer) closeOutbound() {
	if p.outbound != nil {
		p.outbound.close()
		p.outbound, p.frame = nil, nil
	}
}

func (p *peer) closeInbound() {
	if p.inbound != nil {
		p.inbound.close()
		p.inbound = nil
	}
}

func (p *peer) disconnect() {
	p.closeOutbound()
	p.closeInbound()
}
