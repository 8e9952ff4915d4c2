package wal

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
)

const (
	segmentSuffix = ".log"
	// A free file is a dropped segment that awaits reuse. Overwriting allocated blocks needs no
	// journal commit in the file system, so its syncs are faster than those of a new file.
	freeSuffix   = ".free"
	maxFreeFiles = 24
	// A nearly full disk keeps only minFreeFiles, because the checkpoint that frees the next ones needs space too.
	minFreeFiles = 4
	// For the same reason a new file is filled with zeros ahead of small batches, unless the disk is nearly full.
	zeroFillBytes      = 512 << 10
	maxSmallBatchBytes = 64 << 10
)

var getZeros = sync.OnceValue(func() []byte { return growAligned(nil, zeroFillBytes) })

// segmentFiles is the part of the log that belongs to the caller of Batch.Write.
type segmentFiles struct {
	fs           vfs.FS
	directory    string
	segmentBytes int
	// live lists the segments on disk in ascending order. If current is set, it is the last one.
	live         []uint32
	free         []uint32
	current      vfs.File
	currentBytes int64
	// isOldestUnlinked means that the removal of live[0] awaits the sync of the directory.
	isOldestUnlinked bool
}

func (s *segmentFiles) getPath(segment uint32, suffix string) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%010d%s", segment, suffix))
}

func (s *segmentFiles) write(segment uint32, offset int, data []byte) error {
	if s.current == nil || s.live[len(s.live)-1] != segment {
		if err := s.create(segment); err != nil {
			return fmt.Errorf("create segment %d: %w", segment, err)
		}
	}
	if _, err := s.current.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	if end := int64(offset + len(data)); end > s.currentBytes && len(data) <= maxSmallBatchBytes &&
		disk.CheckReserve(s.fs, s.directory, zeroFillBytes) == nil {
		zeros := getZeros()[:max(0, min(zeroFillBytes, int64(s.segmentBytes)-end))]
		if _, err := s.current.WriteAt(zeros, end); err != nil {
			return err
		}
		s.currentBytes = end + int64(len(zeros))
	}
	if offset == 0 {
		if err := disk.SyncDirectory(s.fs, s.directory); err != nil {
			return err
		}
	} else if failpoint.IsDisabled(failpoint.Fsync) {
		return nil
	}
	return s.current.SyncData()
}

func (s *segmentFiles) create(segment uint32) error {
	if err := s.closeCurrent(); err != nil {
		return err
	}
	path := s.getPath(segment, segmentSuffix)
	if len(s.free) > 0 {
		if err := s.fs.Rename(s.getPath(s.free[0], freeSuffix), path); err != nil {
			return err
		}
		s.free = s.free[1:]
	}
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		// Direct I/O halves the CPU time of a sync. Where it is refused, buffered I/O is as durable.
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
	s.current, s.currentBytes, s.live = file, info.Size(), append(s.live, segment)
	return nil
}

// removeOldest syncs each removal, so that a crash leaves no gap. It may be retried after an error.
func (s *segmentFiles) removeOldest() (err error) {
	oldest := s.live[0]
	path := s.getPath(oldest, segmentSuffix)
	switch {
	case s.isOldestUnlinked:
	case len(s.free) >= maxFreeFiles, len(s.free) >= minFreeFiles && disk.CheckReserve(s.fs, s.directory, 0) != nil:
		err = s.fs.Remove(path)
	default:
		err = s.fs.Rename(path, s.getPath(oldest, freeSuffix))
		if err == nil {
			s.free = append(s.free, oldest)
		}
	}
	if err != nil {
		return err
	}
	err = disk.SyncDirectory(s.fs, s.directory)
	s.isOldestUnlinked = err != nil
	if err == nil {
		s.live = s.live[1:]
	}
	return err
}

func (s *segmentFiles) closeCurrent() error {
	if s.current == nil {
		return nil
	}
	file := s.current
	s.current = nil
	return file.Close()
}
