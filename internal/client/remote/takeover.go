package remote

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

// A Client in another process of the same machine can continue the lease. The gateways do not notice: the request
// slots continue, and clock.Now is the same for both.

// State is the root of the object graph of a Client.
type State struct {
	client     *Client
	heldChunks map[chunkref.Ref]time.Duration
	// imports and creations have the elements of importObservations, whose indexes differ between processes.
	imports, creations []observation
}

// NewState returns the State into which that of another Client is decoded.
func (c *Client) NewState() State { return State{client: c} }

// Suspend stops the background work that changes anything at a gateway, other than renewals, until resume.
// It fails with objectgraph.ErrBusy while some is running.
func (c *Client) Suspend() (state State, resume func(), err error) {
	if !c.background.TryLock() {
		return state, nil, fmt.Errorf("%w: a background request to a gateway is running", objectgraph.ErrBusy)
	}
	state = State{client: c, heldChunks: map[chunkref.Ref]time.Duration{}}
	for ref, releaseTime := range c.heldChunks.Range {
		state.heldChunks[ref.(chunkref.Ref)] = releaseTime.(time.Duration)
	}
	state.imports, state.creations = c.imports.imports.listObservations(), c.imports.creations.listObservations()
	return state, c.background.Unlock, nil
}

// Restore follows the decoding of s.
func (s *State) Restore() {
	for ref, releaseTime := range s.heldChunks {
		s.client.heldChunks.Store(ref, releaseTime)
	}
	s.client.imports.imports.addObservations(s.imports)
	s.client.imports.creations.addObservations(s.creations)
	s.client.requestRenewal()
}

// FinishDecoding implements objectgraph.Finisher. A save whose outcome is unknown keeps its slot.
func (l *Lease) FinishDecoding() {
	l.makeChannels()
	for range int(l.slotCount) - len(l.freeSlots) {
		l.slotTokens <- struct{}{}
	}
}

// CheckLease precedes a takeover. It fails unless the gateways let the certificate of c renew epoch.
func (c *Client) CheckLease(ctx context.Context, epoch model.LeaseEpoch) error {
	_, err := Call(ctx, c, mountrpc.RenewLease, &protocol.LeaseRequest{Epoch: epoch})
	return err
}

// GetDuration returns the time for which a renewal extends l.
func (l *Lease) GetDuration() time.Duration { return l.duration }

// Leave replaces Close after a takeover. The lease, its locks and its chunks stay.
func (c *Client) Leave() {
	ctx, cancel := context.WithTimeout(context.Background(), CloseTimeout)
	defer cancel()
	c.reportUsedNames(ctx)
}
