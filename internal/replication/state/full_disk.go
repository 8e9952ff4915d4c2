package state

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/clock"
)

const (
	spaceProbeBytes    = 1 << 20
	spaceProbeInterval = 200 * time.Millisecond
)

// waitForSpace holds the writes of the database while the disk is full. Pebble would otherwise
// retry a flush in a busy loop, and treat a failed manifest write as fatal.
func (s *Store) waitForSpace() {
	if s.ctx.Err() != nil || !s.isOpen.Load() {
		return
	}
	slog.Error("the disk is full; the database waits until space is free", "directory", s.config.Directory)
	for errors.Is(s.probeSpace(), syscall.ENOSPC) {
		if clock.Sleep(s.ctx, spaceProbeInterval) != nil {
			return
		}
	}
}

func (s *Store) probeSpace() error {
	fs := s.config.FS
	path := fs.PathJoin(s.getStagingDirectory(), "probe")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, spaceProbeBytes))
	return errors.Join(err, file.Close(), fs.Remove(path))
}
