package namespace

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An open, an export and a rename each carry the extents of a file in one message, and a save rewrites them for each
// name. Both limits therefore count the extents of all names. An export reduces the list to the bytes written since.
const (
	// maxUnexportedExtents is the count above which a change waits for an export.
	maxUnexportedExtents = 1 << 16
	// maxExtents keeps the encoded list below the 16 MiB of a host's message.
	maxExtents = 1 << 18
)

// checkExtentLimit precedes a command that adds writeCount extents and linkCount names to entry.
func checkExtentLimit(txn *statemachine.Txn, origin *Origin, entry *Entry, writeCount, linkCount int) error {
	nameCount := 1 + int(entry.Stat.ExtraLinkCount) + linkCount
	isTooLarge := (len(entry.Extents)+2*writeCount)*nameCount > maxExtents // A write can split an extent.
	switch {
	case txn.ClusterVersion < 3:
	case !origin.HasAwaitedExport && (isTooLarge || len(entry.Extents)*nameCount > maxUnexportedExtents):
		return status.Errorf(status.NeedsExport, "inode %d has %d extents under each of %d names", entry.Stat.Inode,
			len(entry.Extents), nameCount)
	case isTooLarge:
		return status.Errorf(status.TooLarge,
			"%d extents and %d writes under each of %d names exceed the limit of %d extents",
			len(entry.Extents), writeCount, nameCount, maxExtents)
	}
	return nil
}
