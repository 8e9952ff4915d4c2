package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/platform/version"
)

// Open recovers the log in directory, and calls visit with each plain record in order. The record
// is valid only during the call. A new segment starts after segmentBytes.
//
// Open discards a damaged last batch, which looks the same as a torn write. It returns ErrCorrupted
// for damage before that.
func Open(fs vfs.FS, directory string, segmentBytes int, visit func(record []byte, location Location)) (*Log, error) {
	files, err := listSegmentFiles(fs, directory)
	if err != nil {
		return nil, err
	}
	files.segmentBytes = segmentBytes
	replay := recovery{visit: visit, registers: map[uint64][]byte{}}
	next := uint32(1)
	for _, segment := range files.live {
		if err := replay.loadFile(fs, files.getPath(segment, segmentSuffix)); err != nil {
			return nil, err
		}
		if err := replay.replaySegment(segment); err != nil {
			return nil, fmt.Errorf("segment %d: %w", segment, err)
		}
		next = segment + 1
	}
	for _, segment := range files.free {
		next = max(next, segment+1)
	}
	log := &Log{files: files, registers: replay.registers, firstSegment: next}
	if len(files.live) > 0 {
		log.firstSegment = files.live[0]
	}
	log.openSegment(next, replay.sequence+1)
	return log, nil
}

func listSegmentFiles(fs vfs.FS, directory string) (*segmentFiles, error) {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	files := &segmentFiles{fs: fs, directory: directory}
	for _, name := range names {
		suffix := filepath.Ext(name)
		segment, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
		switch {
		case err == nil && suffix == segmentSuffix:
			files.live = append(files.live, uint32(segment))
		case err == nil && suffix == freeSuffix:
			files.free = append(files.free, uint32(segment))
		}
	}
	// An interrupted rename, or a copy of a live directory, can leave both names. removeOldest replaces the free file.
	files.free = slices.DeleteFunc(files.free, func(segment uint32) bool { return slices.Contains(files.live, segment) })
	return files, nil
}

type recovery struct {
	visit     func([]byte, Location)
	registers map[uint64][]byte
	sequence  uint64
	content   bytes.Buffer
}

// loadFile also syncs the file, because a killed process can leave a complete batch in the page cache.
func (r *recovery) loadFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r.content.Reset()
	if _, err := r.content.ReadFrom(file); err != nil {
		return err
	}
	return file.SyncData()
}

func (r *recovery) replaySegment(segment uint32) error {
	data := r.content.Bytes()
	var salt uint64
	intactBytes := 0
	for offset := 0; offset < len(data); {
		header, intact := decodeBatchHeader(data[offset:], segment)
		switch {
		case !intact || intactBytes > 0 && header.salt != salt:
			offset += blockBytes
			continue
		case header.version > version.Cluster:
			return fmt.Errorf("it was written by cluster version %d, and this build has version %d", header.version,
				version.Cluster)
		case offset != intactBytes:
			return fmt.Errorf("%w: invalid batch at offset %d", ErrCorrupted, intactBytes)
		case r.sequence != 0 && header.sequence != r.sequence+1:
			return fmt.Errorf("%w: batch %d follows batch %d", ErrCorrupted, header.sequence, r.sequence)
		}
		r.replayRecords(segment, data[:offset+header.length], offset+batchHeaderBytes)
		salt, r.sequence = header.salt, header.sequence
		offset += alignUp(header.length)
		intactBytes = offset
	}
	return nil
}

func (r *recovery) replayRecords(segment uint32, data []byte, offset int) {
	for offset < len(data) {
		length, kind := int(binary.LittleEndian.Uint32(data[offset:])), data[offset+4]
		offset += recordHeaderBytes
		record := data[offset : offset+length]
		if kind == kindRegister {
			r.registers[binary.LittleEndian.Uint64(record)] = bytes.Clone(record[8:])
		} else {
			r.visit(record, locateRecord(segment, offset, record))
		}
		offset += length
	}
}
