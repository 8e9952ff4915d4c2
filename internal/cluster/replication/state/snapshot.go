package state

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot stream is a sequence of: key length u32 | value length u32 | key | value. An empty value ends it.
const (
	pairHeaderBytes  = 8
	maxPairBytes     = 256 << 20
	stagedTableBytes = 64 << 20
	streamBytes      = 256 << 10
)

// Snapshot is the content of a partition at Metadata.Index.
type Snapshot struct {
	Metadata Metadata
	iterator *pebble.Iterator
}

// NewSnapshot returns the current content, which the caller must close.
func (p *Partition) NewSnapshot() (*Snapshot, error) {
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	if p.closed {
		return nil, fmt.Errorf("partition %d is closed", p.id)
	}
	metadata := p.flushLocked()
	iterator, err := p.store.database.NewIter(&pebble.IterOptions{
		LowerBound: makeKey(p.id, sectionData, nil),
		UpperBound: makeKey(p.id, sectionEnd, nil),
	})
	return &Snapshot{metadata, iterator}, err
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.iterator.Close() }

// ReadRows returns all data in memory.
func (s *Snapshot) ReadRows() (map[string][]byte, error) {
	rows := map[string][]byte{}
	for s.iterator.First(); s.iterator.Valid(); s.iterator.Next() {
		value, err := s.iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		rows[string(s.iterator.Key()[keyPrefixBytes:])] = slices.Clone(value)
	}
	return rows, s.iterator.Error()
}

// Stream writes the data, for Store.StageSnapshot, in constant memory.
func (s *Snapshot) Stream(destination io.Writer) error {
	writer := bufio.NewWriterSize(destination, streamBytes)
	writePair := func(key, value []byte) error {
		header := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(key)))
		if _, err := writer.Write(append(binary.BigEndian.AppendUint32(header, uint32(len(value))), key...)); err != nil {
			return err
		}
		_, err := writer.Write(value)
		return err
	}
	for s.iterator.First(); s.iterator.Valid(); s.iterator.Next() {
		value, err := s.iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if err := writePair(s.iterator.Key()[keyPrefixBytes:], value); err != nil {
			return err
		}
	}
	if err := s.iterator.Error(); err != nil {
		return err
	}
	return errors.Join(writePair(nil, nil), writer.Flush())
}

// StagedSnapshot is a received snapshot in table files outside the database.
type StagedSnapshot struct {
	store *Store
	id    uint32
	paths []string
	table *sstable.Writer
}

func (s *Store) getStagingDirectory() string {
	return s.config.FS.PathJoin(s.config.Directory, "staging")
}

// StageSnapshot reads the output of Snapshot.Stream. The caller must call Discard on the result.
func (s *Store) StageSnapshot(id uint32, metadata Metadata, source io.Reader) (*StagedSnapshot, error) {
	staged := &StagedSnapshot{store: s, id: id}
	if err := errors.Join(staged.receive(metadata, source), staged.finishTable()); err != nil {
		staged.Discard()
		return nil, fmt.Errorf("stage a snapshot of partition %d: %w", id, err)
	}
	return staged, nil
}

func (s *StagedSnapshot) receive(metadata Metadata, source io.Reader) error {
	if err := s.addPair(makeKey(s.id, sectionMetadata, nil), metadata.encode()); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(source, streamBytes)
	pair := makeKey(s.id, sectionData, nil)
	var header [pairHeaderBytes]byte
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		keyEnd := keyPrefixBytes + int(binary.BigEndian.Uint32(header[:]))
		valueEnd := keyEnd + int(binary.BigEndian.Uint32(header[4:]))
		if valueEnd == keyEnd {
			return nil
		}
		if valueEnd > maxPairBytes {
			return fmt.Errorf("a pair of %d bytes exceeds the limit of %d", valueEnd, maxPairBytes)
		}
		pair = slices.Grow(pair[:keyPrefixBytes], valueEnd)[:valueEnd]
		if _, err := io.ReadFull(reader, pair[keyPrefixBytes:]); err != nil {
			return err
		}
		if err := s.addPair(pair[:keyEnd], pair[keyEnd:]); err != nil {
			return err
		}
	}
}

func (s *StagedSnapshot) addPair(key, value []byte) error {
	if s.table == nil {
		fs := s.store.config.FS
		path := fs.PathJoin(s.store.getStagingDirectory(), fmt.Sprintf("%d.sst", s.store.lastSerial.Add(1)))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.paths = append(s.paths, path)
		options := s.store.options.MakeWriterOptions(0, s.store.database.TableFormat())
		s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if err := s.table.Set(key, value); err != nil || s.table.Raw().EstimatedSize() < stagedTableBytes {
		return err
	}
	return s.finishTable()
}

func (s *StagedSnapshot) finishTable() error {
	if s.table == nil {
		return nil
	}
	table := s.table
	s.table = nil
	return table.Close()
}

// Install replaces the partition, which must not be open, atomically and durably.
func (s *StagedSnapshot) Install() error {
	_, err := s.store.database.IngestAndExcise(context.Background(), s.paths, nil, nil, getKeyRange(s.id))
	return err
}

// Discard removes the files that Install has not consumed.
func (s *StagedSnapshot) Discard() {
	for _, path := range s.paths {
		// Open removes what a failure leaves behind.
		_ = s.store.config.FS.Remove(path)
	}
}
