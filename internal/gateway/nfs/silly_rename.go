package nfs

import (
	"regexp"
	"strconv"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// Before Linux replaces or unlinks a file that is in use, it renames the file to a hidden name, which it removes after
// the last close: a silly rename. A view needs no name, so the server removes the file at once, and the hidden name
// reaches neither other hosts nor the bucket. Linux ignores the failure of its later REMOVE.

// sillyNamePattern matches the fileid and a counter.
var sillyNamePattern = regexp.MustCompile(`^\.nfs([0-9a-f]{16})[0-9a-f]{8}$`)

// parseSillyRename returns the inode that the name of target has, or 0 if no silly rename leads there from source.
func parseSillyRename(source, target model.Location) model.InodeID {
	match := sillyNamePattern.FindStringSubmatch(target.Name)
	if match == nil || source.Directory != target.Directory {
		return 0
	}
	inode, _ := strconv.ParseUint(match[1], 16, 64) // The pattern allows only valid numbers.
	return model.InodeID(inode)
}

// isSillyRename is false for FIFOs and sockets. A client uses them without an OPEN, so only a name keeps them valid.
func isSillyRename(source, target *leavingEntry) bool {
	isRemovable := source.stat.Kind == model.KindFile || source.stat.Kind == model.KindSymlink
	return isRemovable && target.stat == nil && parseSillyRename(source.location, target.location) == source.stat.Inode
}
