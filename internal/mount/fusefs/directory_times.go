package fusefs

import (
	"path"

	"duplexfs.dev/duplexfs/internal/mount/process"
)

// isInStatOf reports whether thread, which waits for the lookup of name, is known to be in a stat of that name.
func isInStatOf(thread process.Thread, name string) bool {
	return path.Base(path.Clean(thread.ReadStatPath())) == name
}

// refreshEntryChangeTime precedes the reply to a GETATTR of the directory node id.
func (fs *fileSystem) refreshEntryChangeTime(id uint64) {
	directory := fs.copyNode(id)
	changeTime := fs.client.FetchEntryChangeTime(directory.getRef())
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.recordEntryChange(id, changeTime)
}
