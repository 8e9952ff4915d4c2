package nfs

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/session"
)

// The server cannot tell fsync from the writeback of a half-written file. So COMMIT and stable writes only make the
// draft of a view durable. A close or an unlock publishes it, and so does a COMMIT of nothing but appended bytes.

const (
	// maxPageBytes is the largest page of a client, which sends the saved start of a page with an append to it.
	maxPageBytes = 64 << 10
	// maxAppendedRangeCount is far above the number of writes that can overtake each other.
	maxAppendedRangeCount = 1024
)

// draft describes the unpublished changes of a view. It is outdated while the handle of the core is clean.
type draft struct {
	// savedSize is the size before them.
	savedSize uint64
	// appended has what was written, unless isEdit says that something else than an append to a saved file happened.
	appended          model.Ranges[bool]
	isEdit, isRewrite bool
	// sequence is the client.changeCount of the first change. author has made them all, or is 0.
	sequence uint64
	author   model.User
	// These describe a restored draft: the other files on which its author had an exclusive lock at its last commit, and
	// whether it was written under any lock.
	guardFiles []model.InodeID
	wasLocked  bool
}

func (d *draft) isPureAppend() bool {
	return !d.isEdit && len(d.appended) == 1 && d.appended[0].Start == d.savedSize
}

func (v *view) isEditing() bool { return v.draft.isEdit && v.file.GetStatus().IsDirty }

// beginChange precedes each change of the content of v by writer.
func (c *client) beginChange(v *view, writer *user) {
	author := model.MakeUser(writer.uid)
	if !v.file.GetStatus().IsDirty || v.draft.sequence == 0 {
		stat := v.file.GetStat()
		v.draft = draft{savedSize: stat.Size, isEdit: stat.Revision == 0, sequence: c.changeCount.Add(1),
			author: author}
	}
	if v.draft.author != author {
		v.draft.author = 0
	}
	if writer.uid != 0 {
		v.file.RecordUnprivilegedWriter(author)
	}
	c.setCommitted(v, false)
}

// recordRewrite follows a truncation of v to 0 that its open has asked for.
func (c *client) recordRewrite(v *view, writer *user) {
	v.draft = draft{}
	c.beginChange(v, writer)
	v.draft.isEdit, v.draft.isRewrite = true, true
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

// changeContent runs change on the view of the current file handle for the stateid id. Without an open, the change is
// durable when it returns.
func (c *compound) changeContent(id nfsv4.Stateid4, change func(*view) error) error {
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
	found.open.hasChanged = true
	return c.changeView(found.open.view, change)
}

func (c *compound) changeView(v *view, change func(*view) error) error {
	v.isChanging.Store(true)
	defer v.isChanging.Store(false)
	err := c.checkStoredView()
	if err != nil {
		return err
	}
	return change(v)
}

// changeWithoutOpen serves truncate(2), and clients that write without an open. v may be nil.
func (c *compound) changeWithoutOpen(v *view, change func(*view) error) error {
	err := c.client.checkReservations(c.current.handle.inode, "", writeMode, errLocked)
	if err != nil {
		return err
	}
	if v != nil && (v.getContent() == nil || !v.getMode().hasWrite()) { // Its readers must keep their snapshot.
		return c.client.refuseHandle(v.handle, 0)
	}
	if v != nil {
		stat, err := c.client.fetchViewStat(v)
		if err == nil {
			err = c.user.checkAccess(stat, model.AccessWrite)
		}
		if err == nil {
			err = c.changeView(v, change)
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
	v = &view{file: opened}
	err = change(v)
	return cmp.Or(err, c.publishView(v))
}

func (c *compound) writeFile(arguments *nfsv4.Write4args) error {
	if arguments.Stable < nfsv4.UNSTABLE4 || arguments.Stable > nfsv4.FILE_SYNC4 {
		return errBadXDR
	}
	verifier, stability := c.client.getWriteVerifier(), nfsv4.UNSTABLE4
	err := c.changeContent(arguments.Stateid, func(v *view) error {
		err := c.writeView(v, arguments.Data, arguments.Offset)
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

func (c *compound) writeView(v *view, data []byte, offset uint64) error {
	if len(data) == 0 {
		return nil
	}
	c.client.beginChange(v, &c.user)
	d, end := &v.draft, offset+uint64(len(data))
	if !d.isEdit && offset < d.savedSize && d.savedSize < end && d.savedSize-offset < maxPageBytes {
		saved := make([]byte, d.savedSize-offset)
		_, err := v.file.PeekAt(saved, offset)
		if err == nil && bytes.HasPrefix(data, saved) {
			data, offset = data[len(saved):], d.savedSize
		}
	}
	err := c.clearPrivileges(v)
	if err == nil {
		err = v.file.WriteAt(c.user.getCaller(), data, offset)
	}
	d.isEdit = d.isEdit || err != nil || offset < d.savedSize || len(d.appended) == maxAppendedRangeCount
	if !d.isEdit {
		d.appended.SetRange(model.Range[bool]{Start: offset, End: end, Value: true}, nil)
	}
	return err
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

// resizeView makes the new size durable, since a client neither commits nor repeats it.
func (c *compound) resizeView(v *view, size uint64) error {
	caller := c.user.getCaller()
	err := c.clearPrivileges(v)
	if err != nil {
		return err
	}
	if size == 0 && !v.file.GetStatus().IsDirty { // O_TRUNC arrives in this form after an open by handle.
		truncator, err := v.file.Reopen(caller, session.OpenOptions{Write: true, Truncate: true})
		if err != nil {
			return err
		}
		truncator.Close()
		c.client.recordRewrite(v, &c.user)
		return v.file.StageDraft(caller)
	}
	c.client.beginChange(v, &c.user)
	v.draft.isEdit = true
	err = v.file.SetSize(caller, size)
	if err != nil {
		return err
	}
	return v.file.StageDraft(caller)
}

func (c *compound) commitFile() error {
	err := checkRegularKind(c.current.handle.kind)
	if err != nil {
		return err
	}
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
	switch {
	case v.getContent() == nil:
		return errIO
	case v.draft.isPureAppend():
		return c.publishView(v)
	}
	err := v.file.StageDraft(c.user.getCaller())
	c.client.setCommitted(v, err == nil && !v.draft.isRewrite && v.file.GetStatus().HasWrites)
	return err
}

func (c *compound) publishView(v *view) error {
	c.client.setCommitted(v, false)
	err := v.file.PublishDraft(c.user.getCaller())
	if err != nil {
		c.client.failureCount.Add(1)
	}
	return err
}

// getWriteVerifier changes when uncommitted writes can have been lost, which makes the client send them again.
func (c *client) getWriteVerifier() uint64 { return c.instanceID + c.failureCount.Load() }

// publishGuardedViews precedes the unlock of a lock that was granted when client.changeCount was grantSequence. A lock
// often guards other files, so it publishes those that the caller alone has changed and committed since. A file
// with an exclusive lock of its own waits for that unlock, since its writer can be another process of the same user.
func (c *compound) publishGuardedViews(grantSequence uint64) (err error) {
	owner := c.client
	owner.mutex.Lock()
	candidates := slices.Collect(maps.Keys(owner.committedViews))
	owner.mutex.Unlock()
	for _, v := range candidates {
		if v.handle.inode == c.current.handle.inode {
			continue
		}
		file := owner.lockFile(v.handle.inode)
		owner.mutex.Lock()
		_, isCommitted := owner.committedViews[v]
		owner.mutex.Unlock()
		isGuarded := v.draft.sequence > grantSequence && v.draft.author == model.MakeUser(c.user.uid)
		if isCommitted && isGuarded && !v.hasExclusiveLock() {
			err = cmp.Or(err, c.publishOpenView(v))
		}
		owner.unlockFile(file)
	}
	return err
}
