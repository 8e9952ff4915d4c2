package nfs

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A client has one page cache for each file handle, and opens a file by the handle that it has cached for the name.
// So opens that must not see the same bytes need different handles:
//
//  1. Each view has its own handle. view.accepts says which opens share one.
//  2. An OPEN by a handle that does not suit it fails with NFS4ERR_STALE. Linux then forgets that handle for the name,
//     but not for its descriptors, and sends an OPEN by name, whose reply has the right one.
//  3. Linux makes three attempts, so the server must not refuse the last: see redirects.go.

// openMode is the share access of an open, or of all opens of a view.
type openMode uint32

const (
	readMode      openMode = nfsv4.OPEN4_SHARE_ACCESS_READ
	writeMode     openMode = nfsv4.OPEN4_SHARE_ACCESS_WRITE
	readWriteMode          = readMode | writeMode
)

func (m openMode) hasRead() bool { return m&readMode != 0 }

func (m openMode) hasWrite() bool { return m&writeMode != 0 }

// openFile has the views of one inode. Its mutex serializes their opens, changes, closes and locks.
type openFile struct {
	mutex sync.Mutex
	inode model.InodeID
	// useCount is the number of callers that hold or await mutex. The mutex of the client guards it.
	useCount int
	// views is replaced under both mutexes, and never changed.
	views []*view
}

// view is one content of a file that the host has open: one handle of the core.
type view struct {
	handle fileHandle
	// file reaches that handle, also once it is closed. It is nil if the content was lost with the state of the client.
	file *session.File
	// mode is the openMode of its opens: readWriteMode only if one of them has that.
	mode atomic.Uint32
	// isUnverified means that the host can have cached other content: see reclaim.go.
	isUnverified atomic.Bool
	// isChanging is set during a write or a change of the size, before the handle of the core shows that.
	isChanging atomic.Bool
	// readTime, on clock.Now, is that of the start or the end of the last READ.
	readTime atomic.Int64
	// closeDeadline, on clock.Now, is 0 unless expectClose has been called for the draft. So is flushDeadline, unless
	// that was for a rename.
	closeDeadline, flushDeadline atomic.Int64
	// The mutex of the openFile guards these. hasOnlyLockedEdits describes the revisions since that of a
	// reclaimed handle.
	hasOnlyLockedEdits bool
	opens              []*openState
	draft              draft
	changeCount        uint64
	usage              usage
	lag                lag
	formerEnd          *formerEnd
	sizeGate           sizeGate
	// grantTime, on clock.Now, is that of the last grant of a lock, after which the host drops its pages.
	grantTime           int64
	hasWrittenUnderLock bool
	// paddingOffset, unless 0, is where the host has since filled a page with zeros instead of the saved bytes.
	paddingOffset uint64
}

// usage is what the requests have shown of the writers of a view. The mutex of the openFile guards it.
type usage struct {
	// hasAppended means that an append has been published. hasOverwritten is set by an exclusive create, a rewrite, and
	// any edit in place but that of a lock holder beside a logger.
	hasAppended, hasOverwritten bool
	// exclusiveCreator is the open that has created the file with O_EXCL, or nil. hasUncommittedChild means that no
	// commit of written bytes has followed the last write-only open: see acceptsChild.
	exclusiveCreator    *openState
	hasUncommittedChild bool
	// hasLogger means that a writer has appended without a lock: see loggers.go. hasWriteOnlyOpen outlasts its close.
	hasLogger, hasWriteOnlyOpen bool
	// lacksCreate means that the first open is known to have no O_CREAT, as that of cp.
	lacksCreate bool
	// hasRefusedTruncation keeps the repetition of an open with O_TRUNC, but without O_CREAT, out of the view.
	hasRefusedTruncation bool
	// mayBeRewrite means that the file was empty, so that an O_TRUNC has left no trace. Its first write begins a rewrite.
	mayBeRewrite bool
	// isReclaimed means that the host can repeat writes which another gateway has published.
	isReclaimed bool
}

// isLog reports whether the writers of v have proven to be appenders.
func (v *view) isLog() bool { return v.usage.hasAppended && !v.usage.hasOverwritten }

// getContent returns nil unless the host may read and write v.
func (v *view) getContent() *session.File {
	if v.isUnverified.Load() {
		return nil
	}
	return v.file
}

func (v *view) getMode() openMode { return openMode(v.mode.Load()) }

func (v *view) updateMode() {
	var mode openMode
	for _, open := range v.opens {
		mode = max(mode, open.getStrongestMode())
	}
	v.mode.Store(uint32(mode))
}

// accepts reports whether call joins v, when the file has newest. It requires the mutex of the openFile.
func (v *view) accepts(call *openCall, truncates bool, newest *model.Stat) bool {
	if v.getContent() == nil || v.lag.isOutdated.Load() || !v.file.CanJoin(newest) {
		return false
	}
	mode, stat, isNeverSaved := call.mode, v.file.GetStat(), newest.Revision == 0
	switch {
	case mode == readMode:
		// A lock advances the whole view, so users share none. No open advances it: see readSettleDelay.
		hasOtherUser := slices.ContainsFunc(v.opens, func(open *openState) bool { return open.uid != call.user.uid })
		return isNeverSaved ||
			!hasOtherUser && !v.getMode().hasWrite() && !v.file.GetStatus().IsDirty && stat.Revision >= newest.Revision
	case mode == readWriteMode && v.getMode() == readWriteMode && (!truncates || !v.isUnlockedRewrite()):
		return true // SQLite needs the connections of a process to share their cache and their locks.
	case isNeverSaved && v.acceptsChild(call):
		return true
	case !v.getMode().hasWrite(), truncates, stat.Revision < newest.Revision:
		return false
	case mode == writeMode && call.lacksCreate() && (stat.Size == 0 || v.usage.hasRefusedTruncation):
		return false // Only a SETATTR can show its O_TRUNC, and Linux sends none for an empty file.
	case isNeverSaved:
		return true
	case v.isEditing():
		return mode == writeMode && v.isLog() && v.mayHaveLogger() && !v.draft.hasTruncation
	case v.usage.mayBeRewrite:
		return false
	}
	// No OPEN shows O_APPEND, and only appenders that share a view keep the order of their cached writes.
	// A gateway of cluster version 4 could not continue the appends of separate views.
	mayBeAppenders := !call.lacksCreate() && !v.usage.lacksCreate || version.GetActive() < 5
	return v.isLog() || mode == writeMode && v.getMode() == writeMode && mayBeAppenders
}

// isUnlockedRewrite reports whether an open has truncated v, so that a second O_TRUNC would begin to mix with it.
func (v *view) isUnlockedRewrite() bool {
	return (v.draft.isOpenRewrite && v.isEditing() || v.usage.mayBeRewrite && !v.usage.lacksCreate) && !v.hasLock()
}

// acceptsChild reports whether call is the only writer to which the creator of a temporary file, who reads the result
// through its own descriptor, has passed the name. A previous one must have committed, as its close does.
func (v *view) acceptsChild(call *openCall) bool {
	creator := v.usage.exclusiveCreator
	return creator != nil && creator.hasReadWriteOpen && creator.uid == call.user.uid && !v.usage.hasUncommittedChild
}

// findJoinedView returns the view that an open joins, or nil. It prefers one with writers.
func (f *openFile) findJoinedView(call *openCall, truncates bool, newest *model.Stat) (joined *view) {
	for _, candidate := range f.views {
		if candidate.accepts(call, truncates, newest) && (joined == nil || candidate.getMode() >= joined.getMode()) {
			joined = candidate
		}
	}
	return joined
}

func findView(views []*view, handle fileHandle) *view {
	for _, candidate := range views {
		if candidate.handle == handle {
			return candidate
		}
	}
	return nil
}

// numberHandle returns handle with the least view number that none of views has.
func numberHandle(views []*view, handle fileHandle) fileHandle {
	for findView(views, handle) != nil {
		handle.viewNumber++
	}
	return handle
}

// lockFile returns the openFile of inode with its mutex, which unlockFile releases.
func (c *client) lockFile(inode model.InodeID) *openFile {
	c.mutex.Lock()
	file := c.files[inode]
	if file == nil {
		file = &openFile{inode: inode}
		c.files[inode] = file
	}
	file.useCount++
	c.mutex.Unlock()
	file.mutex.Lock()
	return file
}

func (c *client) unlockFile(file *openFile) {
	file.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file.useCount--
	if file.useCount == 0 && len(file.views) == 0 {
		delete(c.files, file.inode)
	}
}

func (c *client) listViews(inode model.InodeID) []*view {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if file := c.files[inode]; file != nil {
		return file.views
	}
	return nil
}

func (c *client) listAllViews() (views []*view) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		views = append(views, file.views...)
	}
	return views
}

func (c *client) findView(handle fileHandle) *view {
	return findView(c.listViews(handle.inode), handle)
}

// readSettleDelay lets a read call copy the last page of a view before that grows. Linux pads the page with zeros, and
// a call in progress returns those if the stat of another process raises the size.
const readSettleDelay = 100 * time.Millisecond

func (v *view) getSettleTime() time.Duration {
	return time.Duration(v.readTime.Load()) + readSettleDelay
}

// refreshView learns the attributes of the file of v, and lets readers follow its appends. A client with a writer
// would not notice that its last page has grown.
func (c *client) refreshView(v *view) {
	if v.getMode().hasWrite() {
		_, _ = c.core.GetStat(v.file.GetFileRef()) // The content of v needs no gateway.
		return
	}
	if settleTime := v.getSettleTime(); clock.Now() < settleTime {
		newest, err := c.core.GetStat(v.file.GetFileRef())
		if err != nil || newest.Revision <= v.file.GetStat().Revision {
			return
		}
		time.Sleep(settleTime - clock.Now())
	}
	_ = v.file.Refresh(session.Caller{}) // never fails
}

// findShownView returns the view that a lookup of the file with newest describes, or nil.
func (c *client) findShownView(newest *model.Stat) (shown *view) {
	for _, candidate := range c.listViews(newest.Inode) {
		isCurrent := candidate.getContent() != nil && !candidate.lag.isOutdated.Load() && candidate.file.CanJoin(newest) &&
			candidate.file.GetStat().Revision >= newest.Revision
		if isCurrent && (shown == nil || candidate.getMode() >= shown.getMode()) {
			shown = candidate
		}
	}
	return shown
}
