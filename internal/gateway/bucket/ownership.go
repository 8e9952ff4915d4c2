package bucket

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// OwnershipState says whether a cluster may serve its prefix. Package ownership determines it.
type OwnershipState uint8

// The states.
const (
	// OwnershipUnknown lasts until a read finds the claim of this cluster or of another.
	OwnershipUnknown OwnershipState = iota
	OwnershipHeld
	// OwnershipRefused means that another cluster has the prefix, and this one has never had it.
	OwnershipRefused
	// OwnershipPending follows a transfer to this cluster, while the former owner can still act.
	OwnershipPending
	// OwnershipLost follows a transfer to another cluster, and is final.
	OwnershipLost
	// OwnershipOutdated means that the gateway has a disk from before its cluster had other members.
	OwnershipOutdated
	// OwnershipDuplicated means that another quorum with the id of this cluster serves the prefix.
	OwnershipDuplicated
	// OwnershipContested lasts until the gateway knows that no such quorum exists. It has no Refusal.
	OwnershipContested
)

// Ownership is the result of the last successful read of the ownership record.
type Ownership struct {
	State OwnershipState
	// ReadTime is the clock.Now() at the start of that read, or 0.
	ReadTime time.Duration
	// FormerWriteBound exceeds the store's time of each export of a former owner. It is zero if the bucket has had none.
	FormerWriteBound time.Time
	// Refusal explains each state but OwnershipUnknown, OwnershipHeld and OwnershipContested.
	Refusal error
}

// SetOwnership makes the writes of c depend on ownership. A Client without this call always owns its prefix.
func (c *Client) SetOwnership(ownership Ownership) { c.ownership.Store(&ownership) }

// GetOwnership returns the argument of the last SetOwnership.
func (c *Client) GetOwnership() Ownership {
	ownership := c.ownership.Load()
	if ownership == nil {
		return Ownership{State: OwnershipHeld, ReadTime: clock.Now()}
	}
	return *ownership
}

// IsOwner reports whether a read that began within MaxContactAge has found the cluster to own its prefix.
func (c *Client) IsOwner() bool { return c.checkOwnership(clock.Now()) == nil }

func (c *Client) checkOwnership(moment time.Duration) error {
	ownership := c.GetOwnership()
	if ownership.State == OwnershipHeld && moment-ownership.ReadTime < MaxContactAge {
		return nil
	}
	return cmp.Or(ownership.Refusal, errOwnershipUnconfirmed)
}

var errOwnershipUnconfirmed = status.Errorf(status.Unavailable,
	"the gateway has not confirmed in the last %v that its cluster owns the prefix", MaxContactAge)

// requireOwnership makes a request that can create a version fail unless the cluster owns the prefix. It also
// dates the signature, so that the write ends within WriteLifetime of this check, even if the process is paused.
func (c *Client) requireOwnership(request *request, condition Condition) {
	request.issuedAt = condition.IssuedAt
	if c.ownership.Load() == nil || condition.IsByFormerOwner {
		return
	}
	now := clock.Now()
	request.issuedAt = cmp.Or(condition.IssuedAt, now)
	request.refusal = cmp.Or(request.refusal, c.checkOwnership(now))
}

// NewRootClient returns a client whose keys are relative to the root of the bucket, and whose writes need neither
// a probe nor ownership. It shares the connections of c.
func (c *Client) NewRootClient() *Client {
	root := &Client{config: c.config, store: c.store, bucketPath: c.bucketPath}
	root.config.Prefix = ""
	root.capabilities.Store(&allCapabilities)
	return root
}
