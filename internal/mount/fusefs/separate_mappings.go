package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// LMDB keeps its mutex and its last transaction's number in a mapped file that it never saves. Without shared opens,
// a second process maps an older number, and then overwrites acknowledged commits from the newest revision of the data
// file, so that its save loses no race. See journal/bugs/separate-mappings.md.

var errSeparateMappings = status.Errorf(status.DataLoss,
	"the writer maps a file in which another process has stores that it cannot see: mount with --shared-opens")

// staleMapping is a mapped handle that lacked another process's stores when it had counts.
type staleMapping struct {
	handle *client.Handle
	counts filestate.AdvanceCounts
}

// checkSeparateMappings fails for an edit in place without a lock if its process has mapped another file, and lacks
// stores that the previous writer of the edited file has made there.
func (fs *fileSystem) checkSeparateMappings(input *fuse.WriteIn, opened *description) error {
	thread, stale := getThread(&input.InHeader), opened.staleMapping.Load()
	if stale == nil || stale.handle.GetAdvanceCounts() != stale.counts {
		stale = fs.findStaleMapping(thread, opened)
	}
	if stale != nil && input.Offset < opened.handle.GetStat().Size && !opened.handle.IsEditedUnderLock(thread) {
		return errSeparateMappings
	}
	return nil
}

// recordStaleMapping follows an open, because the other process can end before the first edit. It must not be called
// under fs.mutex.
func (fs *fileSystem) recordStaleMapping(header *fuse.InHeader, out *fuse.OpenOut) {
	opened := fs.getDescription(out.Fh)
	if opened != nil && opened.isWritable {
		opened.staleMapping.Store(fs.findStaleMapping(getThread(header), opened))
	}
}

// findStaleMapping returns a mapping of the process of thread whose file has unsaved stores of a process that has saved
// the file of edited since, or nil.
func (fs *fileSystem) findStaleMapping(thread process.Thread, edited *description) *staleMapping {
	for own, others := range fs.listOtherMappers(thread, edited) {
		for index := range others {
			other := &others[index]
			if edited.handle.IsSavedAfter(other.handle) &&
				(other.handle.HasUnsavedStores() || other.copies != nil && fs.hasStores(other)) {
				return &staleMapping{own, own.GetAdvanceCounts()}
			}
		}
	}
	return nil
}

// listOtherMappers returns, for each handle that the process of thread may have mapped, copies of the nodes through
// which other processes may have mapped its file. It omits the file of edited.
func (fs *fileSystem) listOtherMappers(thread process.Thread, edited *description) map[*client.Handle][]node {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if len(fs.open.mappers) < 2 || fs.client.SharesOpens() {
		return nil
	}
	writer, othersByHandle := thread.GetProcess(), map[*client.Handle][]node{}
	for own := range fs.open.mappers {
		if own.handle.Opener() != writer || own.stat.Inode == edited.node.stat.Inode {
			continue
		}
		for _, other := range fs.open.byInode[own.stat.Inode] {
			_, isMapper := fs.open.mappers[other]
			if isMapper && other.handle.Opener() != writer {
				othersByHandle[own.handle] = append(othersByHandle[own.handle], *other)
			}
		}
	}
	return othersByHandle
}
