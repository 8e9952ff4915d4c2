package versionsfs

import (
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// listing is an open directory, with the rights of the user who opened it. An offset is the index of an entry. The
// listing holds one page, so a seek to an earlier one starts again.
type listing struct {
	history protocol.History

	mutex sync.Mutex
	// entries is the page that starts at firstOffset.
	entries     []fuse.DirEntry
	firstOffset uint64
	nextCursor  string
	hasMore     bool
}

func (fs *fileSystem) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if !isOwnNode(input.NodeId) {
		return fs.RawFileSystem.OpenDir(cancel, input, out)
	}
	opened := &listing{history: fs.makeHistory(new(fs.getKey(input.NodeId)), &input.InHeader)}
	opened.rewindEntries()
	out.Fh = addDescription(fs, fs.listings, opened)
	return fuse.OK
}

// rewindEntries leaves the directory of histories empty, because a bucket cannot list the names that it has ever had.
func (l *listing) rewindEntries() {
	l.entries = []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR}, {Name: "..", Mode: syscall.S_IFDIR}}
	l.firstOffset, l.nextCursor, l.hasMore = 0, "", l.history.Location.Name != ""
}

func (fs *fileSystem) ReadDir(cancel <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if !isOwnNode(input.NodeId) {
		return fs.RawFileSystem.ReadDir(cancel, input, out)
	}
	opened := getDescription(fs, fs.listings, input.Fh)
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	if input.Offset < opened.firstOffset {
		opened.rewindEntries()
	}
	for opened.hasMore && input.Offset >= opened.firstOffset+uint64(len(opened.entries)) {
		select {
		case <-cancel: // A long history of other users has many empty pages.
			return fuse.EINTR
		default:
		}
		err := fs.fetchNextPage(opened)
		if err != nil {
			return fs.config.ConvertError(err)
		}
	}
	for index := input.Offset - opened.firstOffset; index < uint64(len(opened.entries)); index++ {
		entry := opened.entries[index]
		entry.Off = opened.firstOffset + index + 1
		if !out.AddDirEntry(entry) {
			break
		}
	}
	return fuse.OK
}

func (fs *fileSystem) fetchNextPage(l *listing) error {
	request := &protocol.ListVersionsRequest{History: l.history, Cursor: l.nextCursor}
	page, err := fs.config.Gateway.ListVersions(request)
	if err != nil {
		return err
	}
	fs.listed.addPage(request, page.Versions)
	l.firstOffset += uint64(len(l.entries))
	l.entries, l.nextCursor, l.hasMore = nil, page.Cursor, page.Cursor != ""
	for _, version := range page.Versions {
		l.entries = append(l.entries, fuse.DirEntry{Name: version.Name, Mode: syscall.S_IFREG})
	}
	return nil
}

func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	if !isOwnNode(input.NodeId) {
		fs.RawFileSystem.ReleaseDir(input)
		return
	}
	removeDescription(fs, fs.listings, input.Fh)
}
