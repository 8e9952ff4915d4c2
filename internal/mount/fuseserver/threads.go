package fuseserver

import (
	"cmp"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The kernel splits one system call into several requests, and names only their thread. After ESTALE it repeats the
// call once, with new lookups.

const (
	// retryLifetime bounds the record of a retry that failed without another request.
	retryLifetime = 10 * time.Minute
	// threadGenerationLength is the most threads in one generation of a threadTable.
	threadGenerationLength = 4096
)

// threadState links the requests of one thread's current system call.
type threadState struct {
	// retryDeadline is on clock.Now. Until then the call counts as repeated, and must not get ESTALE again.
	retryDeadline time.Duration
	// hasMissedName means that the retry has got ENOENT, after which it resolves no more directories.
	hasMissedName bool
	// openFlags are those of the call if isOpening. /proc or the refused first attempt has shown them.
	openFlags uint32
	isOpening bool

	// foundDirectory is the result of the latest lookup if that was a directory.
	foundDirectory model.FileRef
	// foundSharedFile is the file that a lookup with shared opens has last found.
	foundSharedFile model.FileRef
	// foundFile is the id of the node of any other result, which it got at lookupTime on clock.Now, or 0.
	foundFile  uint64
	lookupTime time.Duration
	// open is that lookup, if an OPEN follows it.
	open *lookup

	check earlyCheck
}

// threadTable holds the states of the most recent callers. It is guarded by server.mutex.
type threadTable struct {
	current, previous map[caller.Thread]*threadState
}

// getState returns a state that is valid until server.mutex is released.
func (t *threadTable) getState(thread caller.Thread) *threadState {
	if thread == 0 { // Callers outside the PID namespace cannot be told apart, so their calls count as retries.
		return &threadState{retryDeadline: clock.Now() + retryLifetime}
	}
	state := t.current[thread]
	if state != nil {
		return state
	}
	state = cmp.Or(t.previous[thread], &threadState{})
	if t.current == nil || len(t.current) == threadGenerationLength {
		t.previous, t.current = t.current, map[caller.Thread]*threadState{}
	}
	t.current[thread] = state
	return state
}

func (t *threadState) isRetrying() bool { return t.retryDeadline != 0 && clock.Now() < t.retryDeadline }

// requestRetry makes the kernel repeat an open with flags, whose lookup then returns a private node.
func (t *threadState) requestRetry(flags uint32) fuse.Status {
	t.retryDeadline, t.openFlags, t.isOpening = clock.Now()+retryLifetime, flags, true
	t.hasMissedName = false
	return statusStale
}

// expectRetry keeps the next requests from asking for a second retry, although the call may end without them.
func (t *threadState) expectRetry() {
	t.retryDeadline, t.isOpening, t.hasMissedName = clock.Now()+maxReplyDelay, false, false
}

// hasFound reports whether a request for the file node id can be part of a system call that has found it by name.
func (t *threadState) hasFound(id uint64) bool {
	return t.foundFile == id && clock.Now()-t.lookupTime < maxReplyDelay
}

// openHistory is what preceded an OPEN or a CREATE in its system call.
type openHistory struct {
	isRetry, hasLookup bool
	// flags are those of the system call, or 0 if they are unknown.
	flags uint32
	// entry is the result of the call's own lookup, or nil.
	entry *session.Entry
	// fallback is what the lookup of a retried open has found, however long ago, or nil.
	fallback *model.Snapshot
}

// finishOpen ends the call at the request that opens node id.
func (t *threadState) finishOpen(id uint64) openHistory {
	history := openHistory{isRetry: t.isRetrying(), hasLookup: t.foundFile == id}
	if t.isOpening {
		history.flags = t.openFlags
	}
	// The kernel can refuse an open after its lookup, and the thread's next open need not have one.
	if t.hasFound(id) && t.open != nil && (history.isRetry || clock.Now()-t.lookupTime < typicalReplyDelay) {
		history.entry = &t.open.entry
	}
	if history.isRetry && history.hasLookup && t.open != nil && t.open.entry.HasExtents {
		history.fallback = t.open.entry.Snapshot
	}
	*t = threadState{}
	return history
}
