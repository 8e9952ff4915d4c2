package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// isOpenNameSeparated reports whether an object write or delete can have taken the name that the handle of request
// opened from its inode. The writes then raced with that change, and must not reach the other names. entry is that of
// the inode, or nil.
func isOpenNameSeparated(reader kv.Reader, entry *Entry, request *protocol.SaveRequest) bool {
	if request.OpenLocation == nil || len(request.Writes) == 0 ||
		entry != nil && entry.Stat.SeparationCount <= request.SeparationCount {
		return false
	}
	var opened *Entry
	if request.OpenLocation.Directory == request.File.Location.Directory {
		opened = LoadEntry(reader, *request.OpenLocation)
	}
	if entry == nil {
		return opened != nil && opened.Stat.FormerInode == request.File.Inode
	}
	return opened == nil || opened.Stat.Inode != entry.Stat.Inode
}

// redirectToOpenName makes request a save to a deleted file with the name that its handle opened.
func redirectToOpenName(request *protocol.SaveRequest) resolution {
	request.File.Location.Name = request.OpenLocation.Name
	return resolution{forward: Forward{RemovalReason: RemovalDeleted}}
}

// isSeparatedByWrite reports whether the name of request has an object that separated it from the inode of request.
func isSeparatedByWrite(reader kv.Reader, request *protocol.SaveRequest) bool {
	entry := LoadEntry(reader, request.File.Location)
	return entry.IsVisible() && entry.Stat.FormerInode == request.File.Inode
}
