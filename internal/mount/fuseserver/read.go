package fuseserver

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (s *server) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	read := s.readPages
	if input.ReadFlags&fuse.READ_LOCKOWNER != 0 { // Only direct reads name their lock owner.
		read = s.readDirectly
	}
	byteCount, err := read(input, s.getDescription(input.Fh), buffer[:input.Size])
	return fuse.ReadResultData(buffer[:byteCount]), s.convertError(err)
}

func (s *server) readDirectly(input *fuse.ReadIn, opened *description, buffer []byte) (int, error) {
	defer s.announceNode(&input.InHeader, (*node).lacksAdvance)
	byteCount, err := opened.file.ReadAt(newCaller(&input.InHeader, 0), buffer, input.Offset)
	return byteCount, opened.recordFencing(&input.InHeader, err)
}

// failedRead is a READ for the page cache that has timed out. The kernel reports no error of a read-ahead. It requests
// the page that the program needs once more, and that request must not get a second timeout.
type failedRead struct {
	thread uint32
	// expiry is on clock.Now.
	expiry time.Duration
	err    error
}

// readPages answers a page fault or a read-ahead.
func (s *server) readPages(input *fuse.ReadIn, opened *description, buffer []byte) (int, error) {
	failed := opened.failedRead.Load()
	if failed != nil && failed.thread == input.Pid && uint64(input.Size) == pageBytes && clock.Now() < failed.expiry {
		opened.failedRead.Store(nil)
		return 0, failed.err
	}
	reader := newCaller(&input.InHeader, 0)
	file, copies := s.recordPages(opened)
	if opened.isWritable() {
		opened.writers.watchProcess(reader.Actor, true)
		reader = selectPageUser(opened, reader)
	}
	replacementCount := file.GetStatus().Advances.Replacements
	byteCount, err := file.ReadPages(reader, buffer, input.Offset)
	if file.GetStatus().Advances.Replacements != replacementCount {
		s.raiseSizeDuringRead(opened.node, file)
	}
	if status.Is(err, status.Unavailable) {
		opened.failedRead.Store(&failedRead{input.Pid, clock.Now() + queuedCallWindow, err})
	}
	if err == nil {
		clear(buffer[byteCount:])
		err = s.checkOtherMappings(input, opened.node, file, buffer)
	}
	if err == nil && copies != nil {
		copies.recordBytes(buffer, input.Offset, false)
		s.limitPageCopies()
	}
	return byteCount, err
}

// selectPageUser returns for whom reader fills pages through the writable description opened. Without direct I/O even
// a read call does, and a lock holder's mapping would then show those pages without a request.
func selectPageUser(opened *description, reader session.Caller) session.Caller {
	if opened.isDirect {
		return reader
	}
	locker, isFound := opened.file.FindReturningLocker(reader)
	if isFound && caller.Thread(locker.Actor).MayHaveMapping(opened.node.number) {
		return locker
	}
	return reader
}
