package fusefs

import (
	"maps"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// After ESTALE the kernel repeats a system call once, with new lookups.

const (
	// retryLifetime bounds the record of a retry that failed without another request.
	retryLifetime = 10 * time.Minute
	// maxDirectoryLookupCount is the size of one generation of directoryLookups.
	maxDirectoryLookupCount = 4096
)

// retry is a system call that has been refused with ESTALE.
type retry struct {
	// options is nil unless the call is an open that is known to continue.
	options *client.OpenOptions
	// fallback is the content that the lookup of a retried open has found on a shared node, or nil.
	fallback *model.Snapshot
	// expiry is on clock.Now.
	expiry time.Duration
}

// requestRetry makes the kernel repeat an open, with a private node. It requires fs.mutex.
func (fs *fileSystem) requestRetry(options client.OpenOptions) fuse.Status {
	fs.recordRetry(options.Thread, &options, retryLifetime)
	return statusStale
}

// expectRetry keeps the next requests of thread from asking for a second retry, although its system call
// may end without them. It requires fs.mutex.
func (fs *fileSystem) expectRetry(thread process.Thread) { fs.recordRetry(thread, nil, maxReplyDelay) }

func (fs *fileSystem) recordRetry(thread process.Thread, options *client.OpenOptions, lifetime time.Duration) {
	now := clock.Now()
	maps.DeleteFunc(fs.retries, func(_ process.Thread, other retry) bool { return now > other.expiry })
	fs.retries[thread] = retry{options: options, expiry: now + lifetime}
}

// recordFallback keeps content for the open of thread, whose node other lookups also return. It requires fs.mutex.
func (fs *fileSystem) recordFallback(thread process.Thread, content *model.Snapshot) {
	found, exists := fs.retries[thread]
	if exists && fs.client.SharesOpens() {
		found.fallback = content
		fs.retries[thread] = found
	}
}

// findRetry requires fs.mutex. Callers outside the PID namespace cannot be told apart, so all their calls count as retries.
func (fs *fileSystem) findRetry(thread process.Thread) (options *client.OpenOptions, isRetry bool) {
	if found, exists := fs.retries[thread]; exists && clock.Now() <= found.expiry {
		return found.options, true
	}
	return nil, thread == 0
}

// directoryLookups holds the directory that the latest lookup of each thread has found.
type directoryLookups struct {
	current, previous map[process.Thread]model.FileRef
}

func (l *directoryLookups) getDirectory(thread process.Thread) model.FileRef {
	if found, exists := l.current[thread]; exists {
		return found
	}
	return l.previous[thread]
}

// setDirectory takes the zero value for a lookup that has found no directory.
func (l *directoryLookups) setDirectory(thread process.Thread, found model.FileRef) {
	if l.current == nil || len(l.current) >= maxDirectoryLookupCount {
		l.previous, l.current = l.current, map[process.Thread]model.FileRef{}
	}
	l.current[thread] = found
}

// isMovedDuringRename reports whether a lookup has found the directory that thread's previous lookup found under
// another name. If those are the source and the target of a rename that another host has just made, the kernel
// would take them for one entry, and report success without a request. It requires fs.mutex.
func (fs *fileSystem) isMovedDuringRename(thread process.Thread, found model.FileRef) bool {
	previous := fs.directoryLookups.getDirectory(thread)
	return thread != 0 && previous.Inode == found.Inode && previous.Location != found.Location && thread.MayBeRenaming()
}
