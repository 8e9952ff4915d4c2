package client

import (
	"context"
	"math"
	"time"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// peerPollInterval is how often a change looks whether another mount of the host has renewed its caller's lock.
const peerPollInterval = 20 * time.Millisecond

var errPeerLockUnknown = status.Errorf(status.Unavailable, "a lock of the process on another mount of the host was not renewed within the timeout")

// OpenLockRegistry shares fencing with the earlier and concurrent mounts of host. The arguments are those
// of process.LockRegistry.Open. closeRegistry must precede c.Close, even after an error.
func (c *Client) OpenLockRegistry(host process.Host, device uint64) (closeRegistry func(), err error) {
	defer c.publishLockDeadline(c.lease.Load())
	return c.lockRegistry.Close, c.lockRegistry.Open(host, device)
}

// publishLockDeadline follows each change of the time before which no lock or exclusive name of held expires.
func (c *Client) publishLockDeadline(held *lease) {
	held.locks.mutex.Lock()
	defer held.locks.mutex.Unlock()
	if !held.isExpired.Load() {
		c.lockRegistry.SetDeadline(min(time.Duration(held.renewedUntil.Load()), held.locks.getDeadlineLocked(held.duration)))
	}
}

// updateRegistry follows a change of the locks of f, or of its exclusive name. It requires f.mutex.
func (f *file) updateRegistry() {
	for _, holder := range f.holders {
		holder.setRegistered(len(holder.ranges) > 0 && !holder.isReleasing && holder.handle.referenceCount > 0)
	}
	for _, h := range f.handles {
		h.setRegistered(h == f.exclusiveCreator)
	}
}

// getFamily requires file.mutex. locker may be 0.
func (h *Handle) getFamily(locker process.Thread) process.Family {
	return process.Family{Opener: h.opener, Locker: locker, Inode: h.inodeNumber, OpenTime: h.openTime}
}

func (l *lockHolder) setRegistered(isRegistered bool) {
	var family process.Family
	if isRegistered {
		family = l.handle.getFamily(l.process)
	}
	if family == l.registeredFamily {
		return
	}
	registry, previous := &l.handle.client.lockRegistry, l.registration
	if l.registeredFamily, l.registration = family, 0; isRegistered {
		l.registration = registry.Add(family, false)
	}
	registry.Remove(previous)
}

// setRegistered registers the creator of an exclusive name.
func (h *Handle) setRegistered(isRegistered bool) {
	switch registry := &h.client.lockRegistry; {
	case isRegistered && h.registration == 0:
		h.registration = registry.Add(h.getFamily(0), false)
	case !isRegistered:
		registry.Remove(h.registration)
		h.registration = 0
	}
}

// awaitPeerLocks waits until the locks that callers hold on the host's other mounts are known to be in force, or fails.
func (c *Client) awaitPeerLocks(ctx context.Context, callers ...process.Thread) error {
	for {
		switch deadline, hasLostLock := c.lockRegistry.CheckPeers(callers...); {
		case hasLostLock:
			return errLockLost
		case deadline > 0:
			return nil
		case clock.Sleep(ctx, peerPollInterval) != nil:
			return errPeerLockUnknown
		}
	}
}

type callersKey struct{}

// withCallers bounds the mutations of the returned context by the locks that callers hold on the host's other mounts.
func withCallers(ctx context.Context, callers ...process.Thread) context.Context {
	return context.WithValue(ctx, callersKey{}, callers)
}

func getCallers(ctx context.Context) []process.Thread {
	callers, _ := ctx.Value(callersKey{}).([]process.Thread)
	return callers
}

// getPeerDeadline returns the time on clock.Now before which no lock of the callers of ctx expires on another mount.
func (c *Client) getPeerDeadline(ctx context.Context) time.Duration {
	callers := getCallers(ctx)
	if len(callers) == 0 {
		return math.MaxInt64
	}
	deadline, _ := c.lockRegistry.CheckPeers(callers...)
	return deadline
}
