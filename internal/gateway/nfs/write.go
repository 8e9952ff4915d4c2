package nfs

import (
	"bytes"
	"cmp"
	"maps"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// The server cannot tell fsync from the writeback of a half-written file. So COMMIT and stable writes only make the
// draft of a view durable. A close or an unlock publishes it, and so does a COMMIT of nothing but appended bytes.

const (
	// maxPageBytes is the largest page of a client, which sends the saved start of a page with an append to it.
	maxPageBytes = 64 << 10
	// maxAppendedRangeCount is far above the number of writes that can overtake each other.
	maxAppendedRangeCount = 1024
	// rewriteProbeDelay holds an unlock back before it publishes a rewrite. Its caller is blocked meanwhile, so a write
	// in that time shows that the rewrite is another process's.
	rewriteProbeDelay = 250 * time.Millisecond
)

// draft describes the unpublished changes of a view. It is outdated while the handle of the core is clean.
type draft struct {
	// savedSize is the size before them.
	savedSize uint64
	// appended has what was written, unless isEdit says that something else than an append to a saved file happened.
	appended          model.Ranges[bool]
	isEdit, isRewrite bool
	// firstOffset is the least offset of a WRITE, before its unchanged start was removed.
	firstOffset uint64
	// mayBeOverwrite means that this start is longer than that of an append.
	mayBeOverwrite bool
	// hasTruncation means that the draft removes bytes. isCommitted means that a commit has followed its last change.
	hasTruncation, isCommitted bool
	// isOpenRewrite means that an open has begun the rewrite. hasUnmatchedResize means that no open for writing has
	// followed that of resizeLog, so that a further resize is that of a second rewriter.
	isOpenRewrite, hasUnmatchedResize bool
	// isAwaitingTruncation and hasLostRace describe an append beside the truncation of a sibling: see siblings.go.
	isAwaitingTruncation, hasLostRace bool
	// editor, if not nil, has last overwritten or resized. isMixed means that another can have too: see writers.go.
	editor  *openState
	isMixed bool
	// sequence is the client.changeCount of the first change. author has made them all, or is 0.
	sequence uint64
	author   model.User
	// These describe a restored draft: the other files on which its author had an exclusive lock at its last commit,
	// whether its view then had a lock, and its author a read-write open.
	guardFiles                  []model.InodeID
	wasLocked, hadReadWriteOpen bool
}

func (d *draft) isPureAppend() bool {
	return !d.isEdit && len(d.appended) == 1 && d.appended[0].Start == d.savedSize
}

// mayBeWrittenBy reports whether d can have a change by uid.
func (d *draft) mayBeWrittenBy(uid uint32) bool {
	return d.author == 0 || d.author == model.MakeUser(uid)
}

func (v *view) hasUnmatchedResize() bool { return v.draft.hasUnmatchedResize && v.isTruncating() }

func (v *view) isEditing() bool { return v.draft.isEdit && v.file.GetStatus().IsDirty }

// beginChange precedes each change of the content of v by writer.
func (c *client) beginChange(v *view, writer *user) {
	author := model.MakeUser(writer.uid)
	if !v.file.GetStatus().IsDirty { // The core can have published the previous draft by itself.
		v.clearCloseDeadlines()
	}
	if !v.file.GetStatus().IsDirty || v.draft.sequence == 0 {
		stat := v.file.GetStat()
		v.draft = draft{savedSize: stat.Size, isEdit: stat.Revision == 0, sequence: c.changeCount.Add(1),
			author: author, firstOffset: stat.Size}
	}
	v.draft.isCommitted, v.changeCount = false, v.changeCount+1
	if v.draft.author != author {
		v.draft.author = 0
	}
	v.recordAuthor()
	if writer.uid != 0 {
		v.file.RecordUnprivilegedWriter(author)
	}
	c.setCommitted(v, false)
}

// recordAuthor gives the next staging of v what a takeover needs to finish the close of its author. One without an open
// cannot close, and counts as unknown.
func (v *view) recordAuthor() {
	author, mode := v.draft.author, v.getAuthorMode()
	if len(v.opens) > 0 && !mode.hasWrite() {
		author = 0
	}
	v.file.SetDraftAuthor(author, mode == readWriteMode && version.GetActive() >= 5)
}

// getAuthorMode is getMode for the opens whose users can have made the draft of v.
func (v *view) getAuthorMode() (mode openMode) {
	for _, open := range v.opens {
		if v.draft.mayBeWrittenBy(open.uid) {
			mode = max(mode, open.getStrongestMode())
		}
	}
	return mode
}

// recordRewrite follows a truncation of v to 0 that its open has asked for.
func (c *client) recordRewrite(v *view, writer *user) {
	v.draft, v.formerEnd, v.paddingOffset = draft{}, nil, 0
	c.beginChange(v, writer)
	v.draft.isEdit, v.draft.isRewrite, v.draft.isOpenRewrite, v.draft.hasTruncation = true, true, true, true
	// The truncation of an empty file leaves the handle of the core clean.
	v.usage.hasOverwritten, v.usage.mayBeRewrite = true, !v.file.GetStatus().IsDirty
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rewrittenViews[v] = struct{}{}
}

// forgetDraft precedes the publication of the draft of v, or follows the last close of v.
func (c *client) forgetDraft(v *view) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.committedViews, v)
	delete(c.rewrittenViews, v)
}

func (c *client) isCommitted(v *view) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCommitted := c.committedViews[v]
	return isCommitted
}

func (c *client) setCommitted(v *view, isCommitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isCommitted {
		c.committedViews[v] = struct{}{}
	} else {
		delete(c.committedViews, v)
	}
}

// contentChange changes v through open, which is nil if the request names none.
type contentChange func(v *view, open *openState) error

// changeContent runs change on the view of the current file handle for the stateid id. Without an open, the change is
// durable when it returns.
func (c *compound) changeContent(id nfsv4.Stateid4, change contentChange) error {
	handle := c.current.handle
	err := checkRegularKind(handle.kind)
	if err == nil {
		err = c.authorizeChange()
	}
	if err != nil {
		return err
	}
	file := c.client.lockFile(handle.inode)
	defer c.client.unlockFile(file)
	defer func() { c.current.stat = nil }()
	c.hasLockStateID = false
	if isAnonymous(id) {
		return c.changeWithoutOpen(findView(file.views, handle), change)
	}
	found, err := c.findFileState(id)
	switch {
	case err != nil:
		return err
	case !found.open.mode.hasWrite():
		return statusError(nfsv4.NFS4ERR_OPENMODE)
	case found.open.view.getContent() == nil:
		return errIO
	}
	found.open.hasChanged, c.hasLockStateID = true, found.lock != nil
	return c.changeView(found.open.view, found.open, change)
}

func (c *compound) changeView(v *view, open *openState, change contentChange) error {
	v.isChanging.Store(true)
	defer v.isChanging.Store(false)
	err := c.checkStoredView()
	if err != nil {
		return err
	}
	return change(v, open)
}

// changeWithoutOpen serves truncate(2), and clients that write without an open. v may be nil.
func (c *compound) changeWithoutOpen(v *view, change contentChange) error {
	err := c.client.checkReservations(c.current.handle.inode, "", writeMode, errLocked)
	if err != nil {
		return err
	}
	if v == nil || v.getContent() == nil || !v.getMode().hasWrite() || v.lag.isOutdated.Load() {
		err = c.redirectToWriter()
		if err == nil && v != nil { // Its users must keep their snapshot.
			err = c.client.refuseHandle(v.handle, 0)
		}
		if err != nil {
			return err
		}
	}
	if v != nil {
		stat, err := c.client.fetchViewStat(v)
		if err == nil {
			err = c.user.checkAccess(stat, model.AccessWrite)
		}
		if err == nil {
			err = c.changeView(v, nil, change)
		}
		if err != nil {
			return err
		}
		return c.commitView(v)
	}
	opened, err := c.openNewest(writeMode)
	if err != nil {
		return err
	}
	defer opened.Close()
	v = &view{handle: fileHandle{inode: c.current.handle.inode}, file: opened}
	err = change(v, nil)
	return cmp.Or(err, c.publishView(v))
}

func (c *compound) writeFile(arguments *nfsv4.Write4args) error {
	if arguments.Stable < nfsv4.UNSTABLE4 || arguments.Stable > nfsv4.FILE_SYNC4 {
		return errBadXDR
	}
	if arguments.Stable != nfsv4.UNSTABLE4 {
		c.awaitSiblingClose()
	}
	verifier, stability := c.client.getWriteVerifier(), nfsv4.UNSTABLE4
	err := c.changeContent(arguments.Stateid, func(v *view, open *openState) error {
		c.hasWrite = true
		err := c.checkPadding(v, arguments.Data, arguments.Offset)
		if err == nil {
			err = c.writeView(v, open, arguments.Data, arguments.Offset)
		}
		if err != nil || arguments.Stable == nfsv4.UNSTABLE4 {
			return err
		}
		stability = nfsv4.FILE_SYNC4
		return c.commitView(v)
	})
	if err == nil {
		c.reply.AppendUint32(uint32(len(arguments.Data)), uint32(stability))
		c.reply.AppendUint64(verifier)
	}
	return err
}

func (c *compound) writeView(v *view, open *openState, data []byte, offset uint64) error {
	err := c.followTruncation(v, data, offset)
	if err != nil {
		return err
	}
	if appended := c.takeFormerAppend(v, data, offset); appended != nil {
		data, offset = appended, v.file.GetStat().Size
	}
	firstOffset, isRepeated := offset, v.usage.isReclaimed
	data, offset = v.trimSavedBytes(data, offset)
	data = v.trimMovedBytes(data, offset)
	if len(data) == 0 {
		return nil
	}
	err = c.clearPrivileges(v)
	mayBeRewrite := v.usage.mayBeRewrite && !v.file.GetStatus().IsDirty
	if err == nil && mayBeRewrite {
		err = c.beginRewrite(v)
	}
	if err != nil {
		return err
	}
	c.client.beginChange(v, &c.user)
	d, end := &v.draft, offset+uint64(len(data))
	if mayBeRewrite {
		d.isEdit, d.isRewrite, d.isOpenRewrite, v.usage.mayBeRewrite = true, true, true, false
	}
	err = v.file.WriteAt(c.user.getCaller(), data, offset)
	if v.countWriters() > 1 { // The flush can be that of a truncation through the other descriptor.
		v.file.RecordOtherOpen()
	}
	if offset < d.savedSize {
		c.recordOverwrite(v, open)
	} else {
		c.recordAppend(v, open)
	}
	// An appender repeats only the start of the last page, and after a takeover what it has not seen committed.
	isBelowLastPage := firstOffset < d.savedSize/minPageBytes*minPageBytes
	d.mayBeOverwrite = d.mayBeOverwrite || isBelowLastPage && !isRepeated
	d.firstOffset, v.usage.isReclaimed = min(d.firstOffset, firstOffset), v.usage.isReclaimed && !d.isEdit
	d.isEdit = d.isEdit || err != nil || offset < d.savedSize || len(d.appended) == maxAppendedRangeCount
	if !d.isEdit {
		d.appended.SetRange(model.Range[bool]{Start: offset, End: end, Value: true}, nil)
	}
	return err
}

// trimSavedBytes removes the start of a write that equals the saved end of v. A client sends the start of the last page
// with an append, and repeats whole appends whose commit it has missed.
func (v *view) trimSavedBytes(data []byte, offset uint64) ([]byte, uint64) {
	switch {
	case !v.file.GetStatus().IsDirty || v.draft.sequence == 0:
		return v.trimBytesBelow(v.file.GetStat().Size, data, offset)
	case v.draft.isEdit && !v.mayHaveLogger():
		return data, offset
	case v.draft.isEdit: // If a later page has overtaken this one, only the saved size precedes the append.
		data, offset = v.trimBytesBelow(v.file.GetStat().Size, data, offset)
		if len(data) == 0 || offset+uint64(len(data)) <= v.draft.savedSize {
			return data, offset
		}
	}
	return v.trimBytesBelow(v.draft.savedSize, data, offset)
}

// trimBytesBelow removes the part of a write below savedSize if v already has those bytes.
func (v *view) trimBytesBelow(savedSize uint64, data []byte, offset uint64) ([]byte, uint64) {
	end := offset + uint64(len(data))
	mayBeRepeated := v.usage.isReclaimed || v.isLog() || v.lag.mergesAppends.Load()
	if offset >= savedSize || !mayBeRepeated && (end <= savedSize || savedSize-offset >= maxPageBytes) {
		return data, offset
	}
	saved := make([]byte, min(end, savedSize)-offset)
	_, err := v.file.PeekAt(saved, offset)
	if err != nil || !bytes.HasPrefix(data, saved) {
		return data, offset
	}
	return data[len(saved):], offset + uint64(len(saved))
}

// clearPrivileges precedes a change of the content of v, which ends setuid and setgid unless root makes it.
func (c *compound) clearPrivileges(v *view) error {
	mode := v.file.GetStat().Attributes.Mode
	if c.user.uid == 0 || model.ClearPrivileges(mode) == mode {
		return nil
	}
	request := &protocol.SetAttributesRequest{Mask: protocol.SetMode, ClearsPrivileges: true}
	request.Attributes.Mode = model.ClearPrivileges(mode)
	_, err := v.file.SetAttributes(c.user.getCaller(), request)
	return err
}

// beginRewrite truncates v, which is clean, as O_TRUNC does. The host drops all its pages, so v can advance.
func (c *compound) beginRewrite(v *view) error {
	caller := c.user.getCaller()
	c.publishEarlierAppends(v)
	if v.lag.isOutdated.Load() && v.file.GetStat().Size > 0 {
		err := v.file.AdvanceForLock(caller, &session.DeferredAdvance{}, true)
		if err != nil {
			return err
		}
		v.endLag()
	}
	truncator, err := v.file.Reopen(caller, session.OpenOptions{Write: true, Truncate: true})
	if err != nil {
		return err
	}
	truncator.Close()
	c.client.recordRewrite(v, &c.user)
	return nil
}

// resizeView makes the new size durable, since a client neither commits nor repeats it. isOpening means that it is the
// O_TRUNC of an open, which arrives in this form unless that has O_CREAT and a name.
func (c *compound) resizeView(v *view, open *openState, size uint64, isOpening bool) error {
	if isOpening && open != nil {
		err := c.client.checkSharedTruncation(open)
		if err != nil {
			return err
		}
	}
	err := c.clearPrivileges(v)
	if err != nil {
		return err
	}
	// Linux reports no close of truncate(1) while the same user has a logger.
	isBesideLogger := open != nil && open.writers.isCloseHidden && !v.isEditing() && !v.hasLock() &&
		v.file.GetStat().Revision > 0 && (v.isLog() || v.getMode() == writeMode)
	if open == nil || isBesideLogger {
		return c.resizeLog(v, size, open == nil || v.isLog())
	}
	hadOverwritten := v.usage.hasOverwritten
	if size == 0 && !v.file.GetStatus().IsDirty {
		err = c.beginRewrite(v)
		v.draft.isOpenRewrite = isOpening
	} else {
		err = c.setSize(v, size)
	}
	if err != nil {
		return err
	}
	c.recordOverwrite(v, open)
	v.usage.hasOverwritten = hadOverwritten || !v.usage.hasAppended // A log outlasts its rotation.
	return c.commitView(v)
}

func (c *compound) setSize(v *view, size uint64) error {
	c.client.beginChange(v, &c.user)
	v.formerEnd = nil
	if size <= v.paddingOffset {
		v.paddingOffset = 0
	}
	v.draft.isEdit, v.draft.hasTruncation = true, v.draft.hasTruncation || size < v.draft.savedSize
	return v.file.SetSize(c.user.getCaller(), size)
}

// resizeLog changes the size of v for a caller whose close the server will not see. Unless isFinal, the writers of v
// can be rewriting it, so the size is published only with the first append.
func (c *compound) resizeLog(v *view, size uint64, isFinal bool) error {
	wasEditing, isRepeated := v.isEditing() || v.file.GetStat().Revision == 0, v.hasUnmatchedResize()
	err := c.setSize(v, size)
	if err != nil || wasEditing {
		return err
	}
	if isFinal {
		return c.publishOpenView(v)
	}
	d := &v.draft
	d.isEdit, d.isMixed, d.hasUnmatchedResize, d.savedSize, d.appended = false, isRepeated, true, size, nil
	return c.commitView(v)
}

func (c *compound) commitFile() error {
	err := checkRegularKind(c.current.handle.kind)
	if err != nil {
		return err
	}
	c.awaitSiblingClose()
	file := c.client.lockFile(c.current.handle.inode)
	defer c.client.unlockFile(file)
	if v := findView(file.views, c.current.handle); v != nil {
		err = c.commitView(v)
	}
	c.current.stat = nil
	c.reply.AppendUint64(c.client.getWriteVerifier())
	return err
}

func (c *compound) commitView(v *view) error {
	if v.getContent() == nil {
		return errIO
	}
	d := &v.draft
	d.isCommitted = true
	v.usage.hasUncommittedChild = v.usage.hasUncommittedChild && !v.file.GetStatus().HasWrites
	switch {
	case v.isAppending() && c.client.mustAwaitTruncation(v):
		d.isAwaitingTruncation = true
	case v.isAwaitingFlush() && v.file.GetStatus().HasWrites && v.file.GetStat().Revision == 0:
		return c.publishOpenView(v) // A rename first saves what its caller has written.
	case d.isMixed && v.file.GetStatus().HasWrites, d.isPureAppend():
		if d.hasTruncation {
			return c.publishOpenView(v)
		}
		return c.publishView(v)
	}
	err := v.file.StageDraft(c.user.getCaller())
	if err == nil && c.client.hasLostEdit(v, c.user.uid) { // Linux ignores the error of a CLOSE.
		c.client.forgetDraft(v)
		c.client.failureCount.Add(1)
		return v.file.PublishCopy(c.user.getCaller(), true)
	}
	state := v.file.GetStatus()
	isResize := state.IsDirty && !d.isRewrite && v.file.GetStat().Revision > 0
	c.client.setCommitted(v, err == nil && !d.isAwaitingTruncation && (state.HasWrites || isResize))
	return err
}

func (c *compound) publishView(v *view) error {
	c.client.forgetDraft(v)
	defer v.clearCloseDeadlines()
	wasDirty, isAppend := v.file.GetStatus().IsDirty, v.isAppending()
	err := c.saveView(v)
	if wasDirty {
		c.client.getPublicationSequence(v.handle.inode).Store(c.client.changeCount.Add(1))
		defer c.resumeAppends(v)
	}
	if err != nil {
		c.client.failureCount.Add(1)
		return err
	}
	if wasDirty {
		v.usage.hasAppended, v.usage.mayBeRewrite = v.usage.hasAppended || isAppend, false
		for _, open := range v.opens {
			open.writers.unprovenCount = 0
		}
	}
	return nil
}

// getWriteVerifier changes when uncommitted writes can have been lost, which makes the client send them again.
func (c *client) getWriteVerifier() uint64 { return c.instanceID + c.failureCount.Load() }

// publishGuardedViews precedes the end of a lock on locked, granted when client.changeCount was grantSequence.
// A lock often guards other files, so it publishes those that the caller alone has changed and committed since. A file
// with an exclusive lock of its own waits for that unlock, since its writer can be another process of the same user.
func (c *compound) publishGuardedViews(locked *view, grantSequence uint64) (err error) {
	owner := c.client
	owner.mutex.Lock()
	candidates := maps.Clone(owner.committedViews)
	maps.Copy(candidates, owner.rewrittenViews)
	owner.mutex.Unlock()
	for v := range candidates {
		if v == locked {
			continue
		}
		file := owner.lockFile(v.handle.inode)
		isGuarded := v.draft.sequence > grantSequence && v.draft.author == model.MakeUser(c.user.uid)
		isCommitted := owner.isCommitted(v)
		if isGuarded && isCommitted && v.draft.isOpenRewrite && !v.hasExclusiveLock() {
			changeCount := v.changeCount
			owner.unlockFile(file)
			time.Sleep(rewriteProbeDelay)
			file = owner.lockFile(v.handle.inode)
			isCommitted = owner.isCommitted(v) && v.changeCount == changeCount
		}
		switch {
		case !isGuarded || v.hasExclusiveLock():
		case isCommitted:
			err = cmp.Or(err, c.publishOpenView(v))
		case !v.draft.isRewrite || !v.isEditing() && !v.usage.mayBeRewrite:
		case v.handle.inode == locked.handle.inode: // The next holder has opened the lock file with O_TRUNC.
		case v.file.GetNewestStat().Size == 0: // So can the waiter for another lock.
			c.expectClose(v, noLockFile)
		default:
			c.expectClose(v, locked.handle.inode)
		}
		owner.unlockFile(file)
	}
	return err
}
