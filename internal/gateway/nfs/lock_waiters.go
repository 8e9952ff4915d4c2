package nfs

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The protocol has no blocking request: a client that is denied a lock asks again, and never says that it has given
// up. The server waits in the queue of the file for it, and then tells it to ask. So it gets its turn among the mounts.

const (
	// waiterLifetime exceeds the 30 s after which Linux asks again by itself.
	waiterLifetime = 45 * time.Second
	// claimTimeout is how long a granted lock waits for its client, and so how long a withdrawn request delays others.
	claimTimeout = 2 * time.Second
	// conversionRetryDelay separates the attempts of a request that is not queued.
	conversionRetryDelay = 100 * time.Millisecond
)

var errLockQueued = status.Errorf(status.WouldBlock, "the lock request is queued")

// lockWaiter is a request that waits in the core.
type lockWaiter struct {
	lock      model.Lock
	caller    session.Caller
	interrupt chan struct{}
	// expiry cancels the waiter.
	expiry *time.Timer
	// done is closed once err is set. If that is nil, the core holds the lock.
	done chan struct{}
	err  error
}

// startWaiter follows the denial of a blocking request. A conversion is not queued, because it can include a downgrade.
func (c *client) startWaiter(l *lockState, caller session.Caller, lock model.Lock, isNew bool) {
	handle, file := l.open.view.handle, l.getFile()
	if !isNew || c.findCallbackSession() == nil {
		time.AfterFunc(conversionRetryDelay, func() { c.notifyLock(handle, l.owner) })
		return
	}
	w := c.addWaiter(l, caller, lock, waiterLifetime)
	go func() { // The end of the core also ends the wait.
		w.err = l.acquireNewLock(file, caller, lock, w.interrupt)
		w.expiry.Reset(claimTimeout)
		close(w.done)
		c.notifyLock(handle, l.owner)
	}()
}

// addWaiter gives l a waiter that is cancelled after timeout.
func (c *client) addWaiter(l *lockState, caller session.Caller, lock model.Lock, timeout time.Duration) *lockWaiter {
	w := &lockWaiter{lock: lock, caller: caller, interrupt: make(chan struct{}), done: make(chan struct{})}
	w.expiry = time.AfterFunc(timeout, func() {
		defer c.unlockFile(c.lockFile(l.open.view.handle.inode))
		if l.waiter == w {
			c.cancelWaiter(l)
			c.dropUnseenLockState(l)
		}
	})
	l.waiter = w
	return w
}

// cancelOtherWaiters precedes a request of l. Linux gives the owner of an abandoned request to its next one, in any
// open of file. The core would grant both as one lock, which the expiry of the waiter would end.
func (c *client) cancelOtherWaiters(file *openFile, l *lockState) {
	var abandoned []*lockState
	for _, v := range file.views {
		for _, open := range v.opens {
			for _, other := range open.locks {
				if other != l && other.owner == l.owner && other.waiter != nil {
					abandoned = append(abandoned, other)
				}
			}
		}
	}
	for _, other := range abandoned {
		c.cancelWaiter(other)
		c.dropUnseenLockState(other)
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// pollWaiter answers a repetition of the request of the waiter of l, and ends that waiter if it has a result.
func (l *lockState) pollWaiter() error {
	w := l.waiter
	select {
	case <-w.done:
		l.waiter = nil
		w.expiry.Stop()
		return w.err
	default:
		w.expiry.Reset(waiterLifetime)
		return errLockQueued
	}
}

// cancelWaiter withdraws the request of the waiter of l, if there is one, or gives up the lock that it has got.
func (c *client) cancelWaiter(l *lockState) {
	w := l.waiter
	if w == nil {
		return
	}
	close(w.interrupt)
	<-w.done
	l.waiter = nil
	w.expiry.Stop()
	if w.err == nil {
		l.undoGrant(w.caller, w.lock)
	}
}

// cancelWaiters precedes the end of the lease, which would fence the host for a lock that no program has got.
func (c *client) cancelWaiters() {
	var owners []*lockState
	c.mutex.Lock()
	for _, candidate := range c.states {
		if candidate.lock != nil {
			owners = append(owners, candidate.lock)
		}
	}
	c.mutex.Unlock()
	for _, l := range owners {
		file := c.lockFile(l.open.view.handle.inode)
		c.cancelWaiter(l)
		c.dropUnseenLockState(l)
		c.unlockFile(file)
	}
}
