package client

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// A program that edits in place can rename the file to a backup, read that, and write the former name.
// Its read counts for both names. See journal/read-of-backup.md.

// formerName is the source of a rename, with the model.Stat.ImportIndex that it had then.
type formerName struct {
	location    model.Location
	importIndex uint64
}

// describeFormerName precedes a rename of location, and follows the kernel's lookup of it.
func (c *Client) describeFormerName(location model.Location) formerName {
	if file := c.reads.lookups.findLookup(location); file != nil {
		return formerName{location, file.stat.ImportIndex}
	}
	return formerName{location: location}
}

// recordFormerNameRead notes that reader has read file, if this host has renamed it. The next recordRead logs the change.
func (c *Client) recordFormerNameRead(reader process.Thread, file *namedStat) {
	renamed := c.rotations.findRotation(file.location)
	if renamed == nil || renamed.file.Inode != file.stat.Inode {
		return
	}
	keys := [...]uint64{makeLocationKey(renamed.source.location), c.getPathKey(renamed.source.location)}
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	reads := c.reads.addReader(reader)
	for _, key := range keys {
		reads.setValue(key, max(reads.values[key], renamed.source.importIndex))
	}
}
