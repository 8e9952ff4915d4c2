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
	renamer     process.Thread
}

// describeFormerName precedes a rename of location by thread, and follows the kernel's lookup of it.
func (c *Client) describeFormerName(thread process.Thread, location model.Location) formerName {
	former := formerName{location: location, renamer: thread.GetProcess()}
	if file := c.reads.lookups.findLookup(location); file != nil {
		former.importIndex = file.stat.ImportIndex
	}
	return former
}

// recordFormerNameRead notes that reader has read file, if it has renamed that. The next recordRead logs the change. Like
// recordBaseRead, it outdates an earlier read only if isCertain returns true, and reports whether it has nothing left to record.
func (c *Client) recordFormerNameRead(reader process.Thread, file *namedStat, isCertain func() bool) bool {
	renamed := c.rotations.findRotation(file.location)
	if renamed == nil || renamed.file.Inode != file.stat.Inode || renamed.source.renamer != reader {
		return true
	}
	source := &renamed.source
	pathKey := c.getPathKey(source.location)
	if last := c.reads.getLastRead(reader, source.location, pathKey, nil); last.Exists && last.ImportIndex < source.importIndex && !isCertain() {
		return false
	}
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	reads := c.reads.addReader(reader)
	for _, key := range []uint64{makeLocationKey(source.location), pathKey} {
		previous, _ := reads.getExactValue(key)
		reads.setValue(key, max(previous, source.importIndex))
	}
	return true
}

// isReplacedBackup reports whether renamer has moved a file to location, and this host has since put another at
// its former name. That request has kept any object write that renamer had not read.
func (c *Client) isReplacedBackup(renamer process.Thread, location model.Location) bool {
	backup := c.rotations.findRotation(location)
	if backup == nil || backup.source.renamer != renamer {
		return false
	}
	created, renamed := c.sightings.creations.findSighting(backup.source.location), c.rotations.findRotation(backup.source.location)
	return created != nil && created.time > backup.startTime || renamed != nil && renamed.startTime > backup.startTime
}
