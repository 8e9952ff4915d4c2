package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var (
	// errRequestAgain makes a blocking request, which has changed nothing, start again.
	errRequestAgain = status.Errorf(status.WouldBlock, "the lock request must be repeated")
	// errGrantUndone is errRequestAgain for a request that a gateway can have granted in part.
	errGrantUndone = errors.New("another request of the lock's owner has undone its grant")
	// errPartlyGranted is ErrInterrupted for such a request.
	errPartlyGranted = fmt.Errorf("%w after another request of its owner", ErrInterrupted)
)

// lockTurn is one call's right to change the locks of an owner on a file. A call holds it from before its request until
// it has recorded the reply, so the host records changes in the gateway's order. A queued request does not hold it.
type lockTurn struct {
	file   *file
	holder *lockHolder
	lock   model.Lock
	isHeld bool
	// isSuperseded means that another call can have changed a byte of lock since this one last got the turn. It is
	// guarded by file.mutex.
	isSuperseded bool
}

// addTurn returns a turn that is not held yet, and keeps holder until it ends. It requires f.mutex.
func (f *file) addTurn(holder *lockHolder, lock model.Lock) *lockTurn {
	turn := &lockTurn{file: f, holder: holder, lock: lock}
	holder.turns = append(holder.turns, turn)
	return turn
}

// acquire waits for the turn, and reports whether another call has superseded this one since it last had it.
func (t *lockTurn) acquire(ctx context.Context) (wasSuperseded bool, _ error) {
	if !t.isHeld {
		select {
		case t.holder.turnToken <- struct{}{}:
			t.isHeld = true
		case <-ctx.Done():
			return false, status.Errorf(status.Unavailable, "an earlier lock request of the owner did not finish")
		}
	}
	t.file.mutex.Lock()
	defer t.file.mutex.Unlock()
	wasSuperseded, t.isSuperseded = t.isSuperseded, false
	return wasSuperseded, nil
}

func (t *lockTurn) release() {
	if t.isHeld {
		t.isHeld = false
		<-t.holder.turnToken
	}
}

func (t *lockTurn) end() {
	t.release()
	t.file.mutex.Lock()
	defer t.file.mutex.Unlock()
	t.holder.turns = slices.DeleteFunc(t.holder.turns, func(other *lockTurn) bool { return other == t })
	t.file.dropIdleHolders()
}

// supersedeTurns follows a request that can have changed the range of lock. It requires file.mutex.
func (l *lockHolder) supersedeTurns(lock model.Lock) {
	for _, turn := range l.turns {
		turn.isSuperseded = turn.isSuperseded || turn.lock.Start < lock.End && lock.Start < turn.lock.End
	}
}
