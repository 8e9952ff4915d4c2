package fusefs

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// fileAttributeTimeout covers the system call whose lookup fetched the attributes, and delays
	// only what an open handle sees of other hosts' appends.
	fileAttributeTimeout = client.RefreshInterval
	// A caller applies a reply to the kernel's caches when it next runs, usually within
	// typicalReplyDelay and at the latest after maxReplyDelay.
	typicalReplyDelay = 20 * time.Millisecond
	maxReplyDelay     = time.Second
)

func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if code := fs.checkSquashedAccess(header, header.NodeId, fuse.X_OK); !code.Ok() {
		return code
	}
	thread := getThread(header)
	fs.mutex.Lock()
	retried, isRetry := fs.findRetry(thread)
	parent, caller := &fs.nodes[header.NodeId].stat, fs.getCaller(header)
	mayCreate := caller.Uid == 0 || isEvidentlyPermitted(caller, parent.Attributes, fuse.W_OK)
	known := fs.entries[model.Location{Directory: parent.Inode, Name: name}]
	cached := known.getCachedRevision()
	repeated := fs.findOpenLookup(header, model.Location{Directory: parent.Inode, Name: name}, isRetry)
	fs.mutex.Unlock()
	var location model.Location
	var stat model.Stat
	var content *model.Snapshot
	err := fs.runAtName(header.NodeId, name, nil, func(current model.Location) (err error) {
		location = current
		if repeated != nil {
			stat, content = repeated.stat, repeated.content
			return nil
		}
		stat, content, err = fs.client.LookupForCaller(location, client.LookupOptions{
			Thread: thread, User: model.MakeUser(header.Uid), NeedsContent: isRetry, IsRevalidation: known != nil, Cached: cached,
			MayCreate: mayCreate && !fs.client.IsReadOnly(),
		})
		if plain, isFound := fs.findPlainName(location, err); isFound {
			location = plain
			stat, content, err = fs.client.LookupContent(location, isRetry)
		}
		return err
	})
	if err == nil {
		fs.aliases.recordName(location, stat.Inode)
	}
	var entryChangeTime int64
	if stat.Kind == model.KindDirectory {
		if isInStatOf(thread, name) {
			entryChangeTime = fs.client.FetchEntryChangeTime(model.FileRef{Location: location, Inode: stat.Inode})
		}
		fs.followReplacedDirectory(location, &stat)
		if fs.isCreateAtMovedDirectory(thread, location, stat.Inode) {
			return fuse.Status(syscall.EEXIST)
		}
		fs.pruneMovedDirectory(location, stat.Inode)
	}
	if err == nil {
		fs.retireOutdatedNode(&stat)
	}
	var prepared *client.PreparedOpen
	if retried != nil && !fs.client.SharesOpens() && !retried.Truncate && content != nil && stat.Kind == model.KindFile {
		if prepared = fs.client.PrepareOpen(location, content, *retried); prepared != nil {
			stat = prepared.GetStat()
		}
	}
	var purpose lookupPurpose
	if stat.Kind == model.KindFile {
		purpose = readLookupPurpose(thread)
	}

	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	code, found := fs.convertError(err), model.FileRef{}
	if stat.Kind == model.KindDirectory {
		found = model.FileRef{Location: location, Inode: stat.Inode}
	}
	switch {
	case code == fuse.ENOENT && len(name) > keymap.MaxNameBytes:
		return fuse.Status(syscall.ENAMETOOLONG)
	case !code.Ok():
		protected := fs.protectMounts(code, location, thread)
		if protected == code {
			fs.recordFailedLookup(thread, location, isRetry)
		}
		return protected
	case stat.Kind == model.KindDirectory && fs.getNodeID(stat.Inode) == fuse.FUSE_ROOT_ID:
		return fuse.Status(syscall.ELOOP) // another host moved the mounted subdirectory below a former child
	case stat.Kind == model.KindDirectory && fs.isMovedDuringRename(thread, found):
		fs.recordFailedLookup(thread, location, true)
		return statusStale
	}
	fs.directoryLookups.setDirectory(thread, found)
	fs.replaceOutdatedNumber(&stat)
	selected, lookupTime := fs.findMountPoint(location, &stat, isRetry || purpose.isPathOpen), clock.Now()
	switch {
	case selected != nil:
		fs.keepMountPoint(selected, &stat, thread)
		if selected.useCount > 0 { // The reply does not describe the name.
			lookupTime = -maxReplyDelay
		}
	case purpose.isPathOpen && !fs.client.SharesOpens():
		selected = fs.reserveNode(location, &stat, thread)
	default:
		selected = fs.selectNode(location, &stat, thread, isRetry)
	}
	if repeated == nil && selected != known && stat.Kind == model.KindFile {
		fs.recordOpenLookup(header, purpose, openLookup{location: location, stat: stat, content: content})
	}
	selected.recordPossibleMount(thread, purpose)
	selected.fallback, selected.lookupThread, selected.lookupTime = content, thread, lookupTime
	fs.recordFallback(thread, content)
	selected.prepared, selected.isLookupForOpen = prepared, purpose.sendsOpen
	fs.recordEntryChange(selected.id, entryChangeTime)
	fs.fillEntry(out, selected, thread)
	return fuse.OK
}

// recordFailedLookup precedes an error for location. If the kernel has an entry there, it drops that and repeats the
// lookup. After ENOENT an open with O_CREAT goes on too. It requires fs.mutex.
func (fs *fileSystem) recordFailedLookup(thread process.Thread, location model.Location, isRetry bool) {
	if isRetry {
		fs.expectRetry(thread)
	}
	known := fs.entries[location]
	if known == nil || known.isDetached || fs.directoryLookups.getDirectory(thread).Location == location {
		fs.directoryLookups.setDirectory(thread, model.FileRef{})
	}
	if known != nil {
		known.isDetached = true
	}
}

// followsLookup reports whether a request for the file n is probably part of a system call that has just found it by name.
func (n *node) followsLookup() bool {
	return n.stat.Kind != model.KindDirectory && clock.Now()-n.lookupTime < maxReplyDelay
}

// getPreparedOpen returns the revision that the latest lookup has chosen for the open of thread, or nil.
func (n *node) getPreparedOpen(thread process.Thread) *client.PreparedOpen {
	if n.lookupThread != thread || clock.Now()-n.lookupTime > maxReplyDelay {
		return nil
	}
	return n.prepared
}

// getCachedRevision returns the revision of the kernel's pages, or zero. n may be nil.
func (n *node) getCachedRevision() protocol.FileRevision {
	if n == nil || !n.hasPages {
		return protocol.FileRevision{}
	}
	return protocol.FileRevision{Inode: n.stat.Inode, Revision: n.stat.Revision}
}

// selectNode returns the node that presents stat. A private node is offered to no other lookup
// before it has been opened. It requires fs.mutex.
func (fs *fileSystem) selectNode(location model.Location, stat *model.Stat, thread process.Thread, isPrivate bool) *node {
	selected := fs.entries[location]
	switch {
	case stat.Kind == model.KindFile && fs.client.SharesOpens():
		return fs.selectSharedNode(location, stat, thread)
	case stat.Kind == model.KindDirectory:
		if selected = fs.nodes[fs.getNodeID(stat.Inode)]; selected != nil {
			selected.stat = *stat
		}
	// The kernel keeps the pipe or the binding of a special file in its node, so all users share that.
	case isPrivate && !stat.Kind.IsSpecial(), selected != nil && selected.isContended && selected.useCount > 0:
		selected = fs.addNode(location, stat)
		selected.isContended = true
		return selected
	case selected == nil || selected.stat.Inode != stat.Inode || selected.stat.Kind != stat.Kind,
		!fs.hasCurrentNumber(selected):
		selected = nil
	case selected.useCount == 0, selected.isShowing(stat):
		fs.updateFileStat(selected, stat, thread)
	default:
		selected = nil
	}
	if selected == nil {
		selected = fs.addNode(location, stat)
	}
	fs.setEntry(location, selected)
	return selected
}

// isShowing reports whether a lookup can return an open node without disturbing its cached reads.
func (n *node) isShowing(stat *model.Stat) bool {
	return n.handle != nil && hasSameContent(n.handle.GetStat(), *stat) && (n.isWritable || !n.hasChanged())
}

func hasSameContent(a, b model.Stat) bool {
	return a.Revision == b.Revision && a.Size == b.Size && a.Attributes.ModifyTime == b.Attributes.ModifyTime
}

// updateFileStat requires fs.mutex.
func (fs *fileSystem) updateFileStat(target *node, stat *model.Stat, thread process.Thread) {
	if *stat == target.stat || target.useCount == 0 && stat.Revision < target.stat.Revision {
		return
	}
	target.hasPages = target.hasPages && (target.useCount > 0 || hasSameContent(target.stat, *stat))
	if stat.Size != target.stat.Size {
		target.resizeTime = clock.Now()
	}
	target.stat = *stat
	// Of two overlapping replies the kernel keeps the one that it applies first, which may be the older.
	if now := clock.Now(); target.useCount == 0 && thread != target.replyThread && now-target.replyTime < maxReplyDelay {
		target.invalidationTime = now
		fs.device.InvalidateAttributes(target.id)
	}
}

// recordReply notes that thread is sent the node's attributes. replyThread stays 0 while the
// replies of several threads may be outstanding.
func (n *node) recordReply(thread process.Thread) {
	now := clock.Now()
	if n.replyThread != thread && now-n.replyTime < maxReplyDelay {
		thread = 0
	}
	modifyTime := n.stat.Attributes.ModifyTime
	n.hasOlderReply = n.hasOlderReply || n.replyTime != 0 && modifyTime != n.repliedModifyTime
	n.replyTime, n.replyThread, n.repliedModifyTime = now, thread, modifyTime
	n.kernelSize.includeSize(n.stat.Size)
	n.recordPermissions(n.stat.Attributes)
}

func (n *node) getFileTimeout() time.Duration {
	if n.hasChanged() {
		return 0
	}
	return fileAttributeTimeout
}

// fillEntry sets no entry timeout: the expiry of an entry would have to wait for the calls in its directory. It
// requires fs.mutex.
func (fs *fileSystem) fillEntry(out *fuse.EntryOut, target *node, thread process.Thread) {
	target.lookupCount++
	target.recordReply(thread)
	fs.recency.MoveToFront(target.element)
	timeout := target.getFileTimeout()
	if target.stat.Kind == model.KindDirectory {
		timeout = fs.applyDirectoryLease(target)
	}
	out.NodeId = target.id
	out.SetAttrTimeout(timeout)
	target.fillAttributes(&out.Attr)
}

// applyDirectoryLease returns how long the kernel may cache a directory. It requires fs.mutex, and that the
// reply has been recorded: a recall either precedes this call or sees that record.
func (fs *fileSystem) applyDirectoryLease(directory *node) time.Duration {
	stat, remaining := fs.client.GetLeasedDirectory(directory.location)
	if remaining <= 0 || stat.Inode != directory.stat.Inode {
		return 0
	}
	directory.stat = stat
	if directory.recordPermissions(stat.Attributes); directory.reportsEachStat() {
		return 0
	}
	return remaining
}

// RecallDirectory implements client.FrontEnd.
func (fs *fileSystem) RecallDirectory(directory model.InodeID) {
	var recalled node
	fs.mutex.Lock()
	if found := fs.nodes[fs.getNodeID(directory)]; found != nil {
		recalled = *found
	}
	fs.mutex.Unlock()
	if recalled.id == 0 || clock.Now()-recalled.replyTime > dirlease.Duration {
		return
	}
	if recalled.useCount == 0 { // The kernel cannot be told of a node before it has applied the first reply.
		time.Sleep(typicalReplyDelay - (clock.Now() - recalled.addTime))
	}
	fs.device.InvalidateAttributes(recalled.id)
}

// beginDirectoryChange tells recalls that this host is changing target, if that is a directory, so the kernel has
// that node. It requires fs.mutex, and the returned function does not.
func (fs *fileSystem) beginDirectoryChange(target *node) (endChange func()) {
	if target == nil || target.stat.Kind != model.KindDirectory {
		return func() {}
	}
	target.useCount++
	return func() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		target.useCount--
	}
}
