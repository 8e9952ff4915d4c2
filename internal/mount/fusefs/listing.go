package fusefs

import (
	"errors"
	"sort"
	"sync"
	"unique"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// listing is an open directory. Pages continue from the last name, so an entry that exists
// throughout is listed exactly once. An offset is the index of an entry. The pages are kept until a
// rewind, so that an offset means the same however the directory changes.
type listing struct {
	mutex sync.Mutex
	pages []listingPage
	// entries is the decoded page that starts at firstOffset.
	entries     []protocol.DirectoryEntry
	firstOffset uint64
	entryCount  uint64
	lastName    string
	hasMore     bool
	// returnedCount is the number of entries that replies have carried.
	returnedCount uint64
	// isTrimmed means that fetched entries were freed before their use, so later pages are short.
	isTrimmed bool
	// countedEntryCount is the share of l in fileSystem.decodedEntryCount.
	countedEntryCount int
}

type listingPage struct {
	firstOffset uint64
	// compressed is zero until another page is needed, which spares small directories the work. Listings share equal pages.
	compressed unique.Handle[string]
}

func (l *listing) rewindEntries(directory *node) {
	l.pages, l.firstOffset, l.lastName, l.hasMore = []listingPage{{}}, 0, "", true
	l.entries = []protocol.DirectoryEntry{
		protocol.MakeDirectoryEntry(".", &directory.stat),
		{Name: "..", Inode: directory.location.Directory, Kind: model.KindDirectory},
	}
	l.entryCount, l.returnedCount, l.isTrimmed = uint64(len(l.entries)), 0, false
}

func (l *listing) findPage(offset uint64) *listingPage {
	return &l.pages[sort.Search(len(l.pages), func(index int) bool { return l.pages[index].firstOffset > offset })-1]
}

// compressEntries must precede a replacement of l.entries.
func (l *listing) compressEntries() {
	if page := l.findPage(l.firstOffset); page.compressed == (unique.Handle[string]{}) {
		page.compressed = unique.Make(string((&protocol.ReadDirectoryReply{Entries: l.entries}).Compress().Compressed))
	}
}

func (l *listing) appendPage(page *protocol.ReadDirectoryReply) {
	if l.hasMore = page.More; len(page.Entries) == 0 {
		return
	}
	if l.lastName == "" { // the first page follows "." and ".."
		l.entries = append(l.entries, page.Entries...)
	} else {
		l.compressEntries()
		l.pages, l.entries, l.firstOffset = append(l.pages, listingPage{firstOffset: l.entryCount}), page.Entries, l.entryCount
	}
	l.entryCount += uint64(len(page.Entries))
	l.lastName = page.Entries[len(page.Entries)-1].Name
}

// getEntry requires an offset below l.entryCount.
func (l *listing) getEntry(offset uint64) (*protocol.DirectoryEntry, error) {
	if offset < l.firstOffset || offset-l.firstOffset >= uint64(len(l.entries)) {
		page := l.findPage(offset)
		decoded, err := (&protocol.ReadDirectoryReply{Compressed: []byte(page.compressed.Value())}).Decompress()
		if err != nil {
			return nil, err
		}
		l.compressEntries()
		l.entries, l.firstOffset = decoded.Entries, page.firstOffset
	}
	return &l.entries[offset-l.firstOffset], nil
}

func (fs *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if code := fs.checkSquashedAccess(&input.InHeader, input.NodeId, fuse.R_OK); !code.Ok() {
		return code
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.nodes[input.NodeId].listingCount++
	fs.device.InvalidateAttributes(input.NodeId) // The first fstat must get current times.
	fs.descriptionCount++
	out.Fh, fs.listings[fs.descriptionCount] = fs.descriptionCount, &listing{}
	return fuse.OK
}

func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	fs.mutex.Lock()
	opened := fs.listings[input.Fh]
	fs.mutex.Unlock()
	defer fs.limitListings()
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	defer fs.countEntries(opened)
	if input.Offset == 0 || opened.pages == nil {
		opened.rewindEntries(new(fs.copyNode(input.NodeId)))
	}
	for offset := input.Offset; ; offset++ {
		for offset >= opened.entryCount {
			if !opened.hasMore {
				return fuse.OK
			}
			page, err := fs.readPage(input.NodeId, opened)
			if err != nil {
				return fs.convertError(err)
			}
			opened.appendPage(page)
		}
		entry, err := opened.getEntry(offset)
		if err != nil {
			return fs.convertError(err)
		}
		number := fs.readCurrentNumber(entry.Inode)
		listed := fuse.DirEntry{Name: entry.Name, Mode: typeByKind[entry.Kind], Ino: number, Off: offset + 1}
		if !out.AddDirEntry(listed) {
			return fuse.OK
		}
		opened.returnedCount = max(opened.returnedCount, offset+1)
	}
}

func (fs *fileSystem) readPage(id uint64, opened *listing) (page *protocol.ReadDirectoryReply, err error) {
	const trimmedPageLength = 1024
	err = fs.runAtName(id, opened.lastName, nil, func(last model.Location) (err error) {
		request := &protocol.ReadDirectoryRequest{Directory: last.Directory, After: last.Name, Limit: protocol.MaxListedEntryCount}
		request.AcceptsEmptyPage = true
		if opened.isTrimmed {
			request.Limit = trimmedPageLength
		}
		page, err = fs.client.ReadDirectory(request)
		for index := 0; err == nil && index < len(page.Entries); index++ {
			fs.aliases.recordName(model.Location{Directory: last.Directory, Name: page.Entries[index].Name}, page.Entries[index].Inode)
		}
		return err
	})
	if errors.Is(err, errPruned) {
		return &protocol.ReadDirectoryReply{}, nil
	}
	return page, err
}

func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	released := fs.listings[input.Fh]
	delete(fs.listings, input.Fh)
	fs.nodes[input.NodeId].listingCount--
	released.mutex.Lock() // Only limitListings can hold it now.
	defer released.mutex.Unlock()
	released.entries = nil
	fs.countEntries(released)
}
