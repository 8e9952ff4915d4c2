package content

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"os"

	"golang.org/x/sys/unix"
)

const minSlotBytes = 4 << 10

var checksumSeed = maphash.MakeSeed()

// slotStore keeps byte strings in one sparse file for each power-of-two slot size. A free slot and the
// unused end of a slot are holes. The files are unlinked, so the kernel frees them when the process
// exits, and no copy of the directory has them. It is not safe for concurrent use.
type slotStore struct {
	directory string
	files     map[int64]*slotFile
}

type slotFile struct {
	*os.File
	slotBytes, endOffset int64
	freeOffsets          []int64
}

// slot locates a byte string. The checksum stays in memory, so it also rejects the intact bytes of
// another string, after a lost write or a reuse of the offset.
type slot struct {
	file     *slotFile
	offset   int64
	length   int
	checksum uint64
}

func (s *slotStore) writeSlot(data []byte) (slot, error) {
	file, err := s.openFile(1 << bits.Len(uint(max(len(data), minSlotBytes)-1)))
	if err != nil {
		return slot{}, err
	}
	written := slot{file: file, offset: file.endOffset, length: len(data), checksum: maphash.Bytes(checksumSeed, data)}
	if last := len(file.freeOffsets) - 1; last >= 0 {
		written.offset, file.freeOffsets = file.freeOffsets[last], file.freeOffsets[:last]
	} else {
		file.endOffset += file.slotBytes
	}
	if _, err := file.WriteAt(data, written.offset); err != nil {
		return slot{}, errors.Join(err, s.freeSlot(written))
	}
	return written, nil
}

func (s *slotStore) freeSlot(freed slot) error {
	freed.file.freeOffsets = append(freed.file.freeOffsets, freed.offset)
	return freed.file.punchHole(freed.offset)
}

func (s *slotStore) openFile(slotBytes int64) (*slotFile, error) {
	if file := s.files[slotBytes]; file != nil {
		return file, nil
	}
	created, err := os.CreateTemp(s.directory, "content-cache-")
	if err != nil {
		return nil, err
	}
	file := &slotFile{File: created, slotBytes: slotBytes}
	// A file system that cannot punch holes could not release space later.
	if err := errors.Join(os.Remove(file.Name()), file.punchHole(0)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.files[slotBytes] = file
	return file, nil
}

func (s *slotStore) closeFiles() {
	for _, file := range s.files {
		_ = file.Close() // The content is disposable.
	}
}

func (f *slotFile) punchHole(offset int64) error {
	return os.NewSyscallError("fallocate",
		unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, f.slotBytes))
}

// readData may run concurrently with any method of the slotStore.
func (s slot) readData() ([]byte, error) {
	data := make([]byte, s.length)
	if _, err := s.file.ReadAt(data, s.offset); err != nil {
		return nil, err
	}
	if maphash.Bytes(checksumSeed, data) != s.checksum {
		return nil, fmt.Errorf("checksum mismatch in %d bytes at offset %d of %s", s.length, s.offset, s.file.Name())
	}
	return data, nil
}
