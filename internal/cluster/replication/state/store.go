// Package state owns the applied state of every replica on a node: one Pebble database, behind a
// write-back overlay for each replica and a shared read cache.
//
// The database has no log of its own. After a crash each Partition is at some earlier Metadata.Index,
// and the caller applies the Raft log from there.
package state

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// A database key is: partition id u32 | section u8 | key.
const (
	sectionMetadata = 0
	sectionData     = 1
	sectionEnd      = 2
	keyPrefixBytes  = 5

	memtableBytes = 32 << 20
	// sublevelCount flushes share one compaction, which rewrites the whole base level. A read visits each of them.
	sublevelCount = 5
	// largeValueBytes is the size from which a value is stored outside the sorted tables, where
	// compactions do not rewrite it, and bypasses the read cache.
	largeValueBytes = 2048
)

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	// CacheBytes is divided between the block cache, the read cache and the key filters.
	CacheBytes int64
	// OverlayBytes is the sum of the overlays at which flushes start.
	OverlayBytes int64
	// OnFatalError is called when stored data cannot be read or written. It must not return.
	OnFatalError func(error)
}

// Store holds the partitions of a node. It is safe for concurrent use.
type Store struct {
	ctx      context.Context
	config   Config
	options  *pebble.Options
	database *pebble.DB
	cache    *readCache
	// scrubKey belongs to RunScrub once Open has returned.
	scrubKey []byte

	// isOpen is set once corruption can no longer be returned by Open.
	isOpen               atomic.Bool
	overlayBytes         atomic.Int64
	partitionCount       atomic.Int64
	backgroundFlushCount atomic.Int64
	// filterBytes is the memory that remains for key filters.
	filterBytes atomic.Int64
	// waitingWriteCount is the number of writes that wait for disk space.
	waitingWriteCount atomic.Int64
	// lastSerial numbers opened partitions and staged files.
	lastSerial atomic.Uint64
}

// ErrCorrupted marks errors that mean that stored bytes are damaged or missing.
var ErrCorrupted = errors.New("the database is corrupted")

func markCorruption(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupted, err)
	}
	return err
}

// Open opens or creates the store, and returns the metadata of each stored partition. Until ctx
// ends, writes wait out a full disk.
func Open(ctx context.Context, config Config) (*Store, map[uint32]Metadata, error) {
	store := &Store{ctx: ctx, config: config, cache: newReadCache(int(config.CacheBytes / 4))}
	store.filterBytes.Store(config.CacheBytes / 8)
	store.options = store.buildOptions()
	staging := store.getStagingDirectory()
	err := errors.Join(config.FS.RemoveAll(staging), config.FS.MkdirAll(staging, 0o700))
	if err == nil {
		store.database, err = pebble.Open(config.Directory, store.options)
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return nil, nil, fmt.Errorf("open the database: %w", err)
	} else if err != nil {
		// Pebble does not mark every failure to parse its own files as corruption.
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupted, err)
	}
	var partitions map[uint32]Metadata
	if err = store.checkBlobCount(); err == nil {
		partitions, err = store.listPartitions()
	}
	if err == nil {
		err = store.scrubNext(openScrubBytes)
	}
	if err != nil {
		return nil, nil, errors.Join(markCorruption(err), store.Close())
	}
	store.isOpen.Store(true)
	return store, partitions, nil
}

func (s *Store) buildOptions() *pebble.Options {
	config := s.config
	logger := &databaseLogger{onFatalError: config.OnFatalError, errorLimit: rate.Sometimes{Interval: 5 * time.Second}}
	options := &pebble.Options{
		FS:                 retryingFS{config.FS, s},
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Pebble subtracts its active and its spare memtable from the cache.
		CacheSize:                   config.CacheBytes*5/8 + 2*memtableBytes,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2 * sublevelCount,
		L0StopWritesThreshold:       64,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      logger,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					logger.Errorf("%v", err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if s.isOpen.Load() {
					config.OnFatalError(fmt.Errorf("%w: %s: %w", ErrCorrupted, info.Path, info.Details))
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 8 << 20
	// Uncompressed tables were half of a gateway's writes. See journal/decisions/disk-queue.md.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Without Pebble's log, only a direct ingestion is durable when it returns.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           largeValueBytes,
			MaxBlobReferenceDepth: 1000,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.3,
		}
	}
	options.EnsureDefaults()
	return options
}

func makeKey(partition uint32, section byte, key []byte) []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, keyPrefixBytes+len(key)), partition)
	return append(append(encoded, section), key...)
}

func getKeyRange(partition uint32) pebble.KeyRange {
	return pebble.KeyRange{Start: makeKey(partition, sectionMetadata, nil), End: makeKey(partition, sectionEnd, nil)}
}

func (s *Store) failOnError(err error) {
	if err != nil {
		s.config.OnFatalError(markCorruption(err))
	}
}

func (s *Store) listPartitions() (map[uint32]Metadata, error) {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	partitions := map[uint32]Metadata{}
	for valid := iterator.First(); valid; {
		id := binary.BigEndian.Uint32(iterator.Key())
		value, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if partitions[id], err = decodeMetadata(value); err != nil {
			return nil, fmt.Errorf("partition %d: %w", id, err)
		}
		valid = iterator.SeekGE(makeKey(id, sectionEnd, nil))
	}
	return partitions, iterator.Error()
}

// DeletePartition durably deletes a partition, which must not be open.
func (s *Store) DeletePartition(id uint32) error {
	return s.database.Excise(context.Background(), getKeyRange(id))
}

// Sync makes every earlier Partition.Flush durable. It fails only if ctx ends.
func (s *Store) Sync(ctx context.Context) error {
	done, err := s.database.AsyncFlush()
	s.failOnError(err)
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close discards what is not synced. Every partition and snapshot must be closed.
func (s *Store) Close() error { return s.database.Close() }

type databaseLogger struct {
	onFatalError func(error)
	errorLimit   rate.Sometimes
}

func (*databaseLogger) Infof(string, ...any) {}

func (l *databaseLogger) Errorf(format string, arguments ...any) {
	l.errorLimit.Do(func() { slog.Error("database error", "error", fmt.Sprintf(format, arguments...)) })
}

func (l *databaseLogger) Fatalf(format string, arguments ...any) {
	l.onFatalError(fmt.Errorf(format, arguments...))
}
