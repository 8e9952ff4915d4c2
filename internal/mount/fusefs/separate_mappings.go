package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// LMDB keeps its mutex and its last transaction's number in a mapped file that it never saves. Without shared opens,
// a second process maps an older number, and then overwrites acknowledged commits from the newest revision of the data
// file, so that its save loses no race. See journal/bugs/separate-mappings.md.

var errSeparateMappings = status.Errorf(status.DataLoss,
	"the writer maps a file in which another process has stores that it cannot see: mount with --shared-opens")

// checkSeparateMappings fails for an edit in place without a lock if its process has mapped another file in which the
// previous writer of the edited file has left stores unsaved.
func (fs *fileSystem) checkSeparateMappings(input *fuse.WriteIn, opened *description) error {
	thread, edited := getThread(&input.InHeader), opened.handle
	others := fs.listOtherMappers(thread, opened)
	for index := range others {
		other := &others[index]
		if input.Offset < edited.GetStat().Size && edited.IsSavedAfter(other.handle) &&
			(other.handle.HasUnsavedStores() || other.copies != nil && fs.hasStores(other)) &&
			!edited.IsEditedUnderLock(thread) {
			return errSeparateMappings
		}
	}
	return nil
}

// listOtherMappers returns copies of the nodes through which other processes may have mapped a file that the process
// of thread may have mapped too. It omits the file of written.
func (fs *fileSystem) listOtherMappers(thread process.Thread, written *description) (others []node) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if len(fs.open.mappers) < 2 || fs.client.SharesOpens() {
		return nil
	}
	writer := thread.GetProcess()
	for own := range fs.open.mappers {
		if own.handle.Opener() != writer || own.stat.Inode == written.node.stat.Inode {
			continue
		}
		for _, other := range fs.open.byInode[own.stat.Inode] {
			if _, isMapper := fs.open.mappers[other]; isMapper && other.handle.Opener() != writer {
				others = append(others, *other)
			}
		}
	}
	return others
}
