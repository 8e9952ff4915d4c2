package fuseserver

import (
	"github.com/hanwen/go-fuse/v2/fuse"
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
	byteCount, err := opened.file.ReadAt(newCaller(&input.InHeader, input.LockOwner), buffer, input.Offset)
	return byteCount, opened.recordFencing(&input.InHeader, err)
}

// readPages answers a page fault or a read-ahead, whose error need not reach a program.
func (s *server) readPages(input *fuse.ReadIn, opened *description, buffer []byte) (int, error) {
	reader := newCaller(&input.InHeader, 0)
	file, copies := s.recordPages(opened)
	if opened.isWritable() {
		opened.writers.watchProcess(reader.Actor, true)
	}
	replacementCount := file.GetStatus().Advances.Replacements
	byteCount, err := file.ReadPages(reader, buffer, input.Offset)
	if file.GetStatus().Advances.Replacements != replacementCount {
		s.raiseSizeDuringRead(opened.node, file)
	}
	if err == nil && copies != nil {
		clear(buffer[byteCount:])
		copies.recordBytes(buffer, input.Offset, false)
		s.limitPageCopies()
	}
	return byteCount, err
}
