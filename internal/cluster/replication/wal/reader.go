package wal

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reader reads records of durable batches. It may run concurrently with its Log.
type Reader struct {
	files   *segmentFiles
	file    vfs.File
	segment uint32
}

// NewReader returns a Reader, which the caller must close.
func (l *Log) NewReader() Reader { return Reader{files: l.files} }

// Read returns the record at location, or ErrCorrupted if its checksum differs. It can fail in any
// way for a segment that DropBefore has released.
func (r *Reader) Read(location Location) ([]byte, error) {
	if r.file == nil || r.segment != location.Segment {
		r.Close()
		file, err := r.files.fs.Open(r.files.getPath(location.Segment, segmentSuffix))
		if err != nil {
			return nil, err
		}
		r.file, r.segment = file, location.Segment
	}
	record := make([]byte, location.Length)
	if _, err := r.file.ReadAt(record, int64(location.Offset)); err != nil {
		return nil, fmt.Errorf("read segment %d at offset %d: %w", location.Segment, location.Offset, err)
	}
	if crc32.Checksum(record, castagnoli) != location.checksum {
		return nil, fmt.Errorf("%w: checksum mismatch in segment %d at offset %d", ErrCorrupted, location.Segment,
			location.Offset)
	}
	return record, nil
}

// Close releases the open segment.
func (r *Reader) Close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
