package fusefs

import (
	"path"

	"duplexfs.dev/duplexfs/internal/mount/process"
)

// isInStatOf reports whether thread, which waits for the lookup of name, is known to be in a stat of that name.
func isInStatOf(thread process.Thread, name string) bool {
	return path.Base(path.Clean(thread.ReadStatPath())) == name
}

// reportsEachStat reports whether the kernel must not cache the attributes of the directory n, which a descriptor can ask for without a lookup.
// A mount that cannot tell such a request from the permission check of a path would need a round trip for each of those.
func (n *node) reportsEachStat() bool { return n.listingCount > 0 && process.MayTrace() }

// mayBeInStat reports whether the GETATTR of the directory n for which thread waits may be a stat of n.
func (n *node) mayBeInStat(thread process.Thread) bool {
	if !n.reportsEachStat() {
		return thread.PeekCall().MayBeStat()
	}
	call := thread.ReadLookupCall()
	if argument, hasPath := call.ParsePath(); hasPath && call.MayBeStat() {
		return path.Clean(thread.ReadPath(argument)) == "."
	}
	return call.MayBeStat()
}

// refreshEntryChangeTime precedes the reply to a GETATTR of the directory node id.
func (fs *fileSystem) refreshEntryChangeTime(id uint64) {
	directory := fs.copyNode(id)
	changeTime := fs.client.FetchEntryChangeTime(directory.getRef())
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.recordEntryChange(id, changeTime)
}
