package fuseserver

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
	// countedEntryCount is the share of l in server.decodedEntryCount.
	countedEntryCount int
}

type listingPage struct {
	firstOffset uint64
	// compressed is zero until another page is needed, which spares small directories the work.
	// Listings share equal pages.
	compressed unique.Handle[string]
}

func (l *listing) rewindEntries(directory *nodeView) {
	l.pages, l.firstOffset, l.lastName, l.hasMore = []listingPage{{}}, 0, "", true
	l.entries = []protocol.DirectoryEntry{
		protocol.MakeDirectoryEntry(".", &directory.stat),
		{Name: "..", Inode: directory.ref.Location.Directory, Kind: model.KindDirectory},
	}
	l.entryCount, l.returnedCount, l.isTrimmed = uint64(len(l.entries)), 0, false
}

func (l *listing) findPage(offset uint64) *listingPage {
	next := sort.Search(len(l.pages), func(index int) bool { return l.pages[index].firstOffset > offset })
	return &l.pages[next-1]
}

// compressEntries must precede a replacement of l.entries.
func (l *listing) compressEntries() {
	if page := l.findPage(l.firstOffset); page.compressed == (unique.Handle[string]{}) {
		page.compressed = unique.Make(string((&protocol.ReadDirectoryReply{Entries: l.entries}).Compress().Compressed))
	}
}

func (l *listing) appendPage(page *protocol.ReadDirectoryReply) {
	l.hasMore = page.More
	if len(page.Entries) == 0 {
		return
	}
	if l.lastName == "" { // the first page follows "." and ".."
		l.entries = append(l.entries, page.Entries...)
	} else {
		l.compressEntries()
		l.pages = append(l.pages, listingPage{firstOffset: l.entryCount})
		l.entries, l.firstOffset = page.Entries, l.entryCount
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

func (s *server) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if code := s.checkSquashedAccess(&input.InHeader, input.NodeId, fuse.R_OK); !code.Ok() {
		return code
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastHandle++
	out.Fh, s.listings[s.lastHandle] = s.lastHandle, &listing{}
	directory := s.nodes[input.NodeId]
	directory.needsEntryChangeTime, directory.lastListing = true, out.Fh
	directory.listingCount++
	s.device.InvalidateAttributes(input.NodeId)
	return fuse.OK
}

func (s *server) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	s.mutex.Lock()
	opened := s.listings[input.Fh]
	s.mutex.Unlock()
	defer s.limitListings()
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	defer s.countEntries(opened)
	if input.Offset == 0 || opened.pages == nil {
		opened.rewindEntries(new(s.viewNode(input.NodeId)))
	}
	for offset := input.Offset; ; offset++ {
		for offset >= opened.entryCount {
			if !opened.hasMore {
				return fuse.OK
			}
			page, err := s.readPage(input.NodeId, opened)
			if err != nil {
				return s.convertQueryError(&input.InHeader, err)
			}
			opened.appendPage(page)
		}
		entry, err := opened.getEntry(offset)
		if err != nil {
			return s.convertError(err)
		}
		if !out.AddDirEntry(s.convertEntry(entry, offset+1)) {
			return fuse.OK
		}
		opened.returnedCount = max(opened.returnedCount, offset+1)
	}
}

func (s *server) convertEntry(entry *protocol.DirectoryEntry, nextOffset uint64) fuse.DirEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, _ := s.getCurrentNumber(entry.Inode)
	return fuse.DirEntry{Name: entry.Name, Mode: typeByKind[entry.Kind], Ino: number, Off: nextOffset}
}

func (s *server) readPage(id uint64, opened *listing) (page *protocol.ReadDirectoryReply, err error) {
	const trimmedPageLength = 1024
	err = s.runAtName(id, opened.lastName, nil, func(last model.Location) (err error) {
		request := &protocol.ReadDirectoryRequest{
			Directory: last.Directory, After: last.Name, Limit: protocol.MaxListedEntryCount, AcceptsEmptyPage: true,
		}
		if opened.isTrimmed {
			request.Limit = trimmedPageLength
		}
		page, err = s.remote.ReadDirectory(s.remote.NewCallContext(), request)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			s.aliases.recordName(model.Location{Directory: last.Directory, Name: entry.Name}, entry.Inode)
		}
		return nil
	})
	if errors.Is(err, errPruned) {
		return &protocol.ReadDirectoryReply{}, nil
	}
	return page, err
}

func (s *server) ReleaseDir(input *fuse.ReleaseIn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released := s.listings[input.Fh]
	delete(s.listings, input.Fh)
	directory := s.nodes[input.NodeId]
	directory.listingCount--
	directory.needsEntryChangeTime = directory.needsEntryChangeTime && directory.listingCount > 0
	released.mutex.Lock() // Only limitListings can hold it now.
	defer released.mutex.Unlock()
	released.entries = nil
	s.countEntries(released)
}
