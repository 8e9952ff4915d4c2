package state

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open reports a missing or truncated blob file as ErrCorrupted. Pebble 2.1.7 panics on one, and on any error that
// wraps its own.
func (f retryingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, ".blob") {
		if err := f.checkBlobFooter(path); errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) {
			if err = fmt.Errorf("%w: %s: %s", ErrCorrupted, path, err.Error()); f.store.isOpen.Load() {
				f.store.failOnError(err)
			}
			return nil, err
		}
	}
	return f.FS.Open(path, options...)
}

func (f retryingFS) checkBlobFooter(path string) error {
	file, err := f.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(f.store.ctx, readable, blob.FileReaderOptions{})
	}
	return err
}

// checkBlobCount finds a blob file that was missing at the start, which Pebble never tries to open.
func (s *Store) checkBlobCount() error {
	liveCount := s.database.Metrics().BlobFiles.LiveCount
	names, err := s.config.FS.List(s.config.Directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".blob") })
	// A compaction can replace files during the listing.
	if metrics := s.database.Metrics(); err == nil && uint64(len(names)) < liveCount &&
		metrics.Compact.Count+metrics.Compact.NumInProgress == 0 {
		return fmt.Errorf("%w: %d of %d blob files exist", ErrCorrupted, len(names), liveCount)
	}
	return err
}
