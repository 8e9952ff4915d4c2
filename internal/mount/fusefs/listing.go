package fusefs

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

const pageLength = 1024

// listing is an open directory. Pages continue from the last name, so an entry that exists
// throughout is listed exactly once. An offset is the index of an entry.
type listing struct {
	dots []protocol.DirectoryEntry

	mutex       sync.Mutex
	entries     []protocol.DirectoryEntry
	firstOffset uint64
	lastName    string
	hasMore     bool
}

func (fs *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if code := fs.checkSquashedAccess(&input.InHeader, input.NodeId, fuse.R_OK); !code.Ok() {
		return code
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	directory := fs.nodes[input.NodeId]
	opened := &listing{dots: []protocol.DirectoryEntry{
		{Name: ".", Stat: directory.stat},
		{Name: "..", Stat: model.Stat{Inode: directory.location.Directory, Kind: model.KindDirectory}},
	}}
	opened.rewindEntries()
	fs.descriptionCount++
	out.Fh, fs.listings[fs.descriptionCount] = fs.descriptionCount, opened
	return fuse.OK
}

func (l *listing) rewindEntries() {
	l.entries, l.firstOffset, l.lastName, l.hasMore = l.dots, 0, "", true
}

func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	fs.mutex.Lock()
	opened := fs.listings[input.Fh]
	fs.mutex.Unlock()
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	if input.Offset == 0 || input.Offset < opened.firstOffset {
		opened.rewindEntries()
	}
	for offset := input.Offset; ; offset++ {
		for offset-opened.firstOffset >= uint64(len(opened.entries)) {
			if !opened.hasMore {
				return fuse.OK
			}
			if err := fs.readPage(opened, input.Offset); err != nil {
				return fs.convertError(err)
			}
		}
		entry := &opened.entries[offset-opened.firstOffset]
		if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Mode: typeByKind[entry.Stat.Kind], Ino: uint64(entry.Stat.Inode), Off: offset + 1}) {
			return fuse.OK
		}
	}
}

// readPage appends the next page. It keeps the entries from keptOffset, because the kernel asks
// again for those that did not fit in the caller's buffer.
func (fs *fileSystem) readPage(opened *listing, keptOffset uint64) error {
	page, err := fs.client.ReadDirectory(&protocol.ReadDirectoryRequest{Directory: opened.dots[0].Stat.Inode, After: opened.lastName, Limit: pageLength})
	if err != nil {
		return err
	}
	droppedCount := min(keptOffset-opened.firstOffset, uint64(len(opened.entries)))
	opened.entries = append(opened.entries[droppedCount:], page.Entries...)
	opened.firstOffset += droppedCount
	if opened.hasMore = page.More; len(page.Entries) > 0 {
		opened.lastName = page.Entries[len(page.Entries)-1].Name
	}
	return nil
}

func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.listings, input.Fh)
}
