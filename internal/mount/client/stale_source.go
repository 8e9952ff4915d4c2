package client

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// transferStaleRead precedes a rename or a link of source by thread. An object write since its process last read that name can
// have a new inode. The read then counts as one of the revision before that write, so that it follows the file to its next name.
func (c *Client) transferStaleRead(thread process.Thread, source model.Location) {
	file := c.reads.lookups.findLookup(source)
	if file == nil || file.stat.GetChangingImportRevision() == 0 {
		return
	}
	if read := c.getCertainLastRead(thread, source); !read.Exists || read.ImportIndex >= file.stat.ImportIndex {
		return
	}
	reader, key := thread.GetProcess(), makeInodeKey(file.stat.Inode)
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	reads := c.reads.addReader(reader)
	if _, exists := reads.getExactValue(key); !exists {
		reads.setValue(key, uint64(file.stat.GetChangingImportRevision()-1))
	}
}
