package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/cluster/replication/wal"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// The keys of the log's registers. The low 32 bits hold a group or node id.
const (
	registerIdentity  uint64 = 1 << 32
	registerFounding  uint64 = 2 << 32
	registerHardState uint64 = 3 << 32
	registerWitnesses uint64 = 4 << 32
)

const (
	storageDirectory = "raft"
	// quarantineSuffix marks the most recent corrupted storage directory, which is kept for inspection.
	quarantineSuffix = ".corrupted"
	// corruptionMarker is a directory that tells the next start about corruption found at run time.
	corruptionMarker = "CORRUPTED"
)

var errInconsistent = errors.New("the applied state is damaged or older than the log")

// storage is the log and the applied state of a node.
type storage struct {
	fs        vfs.FS
	directory string
	lock      io.Closer
	log       *wal.Log
	state     *state.Store
}

// storedReplica is what the disk holds of one replica.
type storedReplica struct {
	group     GroupID
	metadata  state.Metadata
	record    *replicaRecord
	hardState hardState
	// entries is nil if the log holds nothing that continues the applied state.
	entries *entryLog
}

func newStoredReplica(group GroupID, metadata state.Metadata) *storedReplica {
	return &storedReplica{group: group, metadata: metadata, record: kv.DecodeRecord[replicaRecord](metadata.Replica)}
}

func getRegister[T any](log *wal.Log, key uint64) *T {
	if value := log.GetRegister(key); value != nil {
		return kv.DecodeRecord[T](value)
	}
	return nil
}

func openStorage(ctx context.Context, config Config) (*storage, []*storedReplica, error) {
	s := &storage{fs: config.FS, directory: config.FS.PathJoin(config.Directory, storageDirectory)}
	err := s.fs.MkdirAll(config.Directory, 0o700)
	if err == nil {
		s.lock, err = s.fs.Lock(s.directory + ".lock")
	}
	if err != nil {
		return nil, nil, fmt.Errorf("lock the data directory %s, which only one process can use: %w", config.Directory, err)
	}
	replicas, err := s.recoverReplicas(ctx, config)
	if isCorruption(err) {
		slog.Error("the data directory is corrupted; its replicas will be rebuilt",
			"error", err.Error(), "moved_to", s.directory+quarantineSuffix)
		diskResetCount.Inc()
		if err = s.quarantine(); err == nil {
			replicas, err = s.recoverReplicas(ctx, config)
		}
	}
	if err == nil {
		err = errors.Join(disk.SyncDirectory(s.fs, s.directory), disk.SyncDirectory(s.fs, config.Directory))
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open %s: %w", s.directory, err), s.close())
	}
	return s, replicas, nil
}

// isCorruption distinguishes damaged or missing data from errors that leave the data intact, such as a full disk.
func isCorruption(err error) bool {
	return errors.Is(err, wal.ErrCorrupted) || errors.Is(err, errInconsistent) || errors.Is(err, syscall.ENOENT) ||
		errors.Is(err, state.ErrCorrupted)
}

func (s *storage) quarantine() error {
	// The files are about to be replaced, so an error in closing them is irrelevant.
	_ = s.closeFiles()
	s.log, s.state = nil, nil
	if err := s.fs.RemoveAll(s.directory + quarantineSuffix); err != nil {
		return err
	}
	return s.fs.Rename(s.directory, s.directory+quarantineSuffix)
}

// exitOnError ends the process unless err is nil. After corruption, the next start rebuilds the replicas.
func (s *storage) exitOnError(err error) {
	if err == nil {
		return
	}
	if isCorruption(err) {
		err = errors.Join(err, s.fs.MkdirAll(s.fs.PathJoin(s.directory, corruptionMarker), 0o700))
	}
	disk.ExitOnError("replication", err)
}

func (s *storage) recoverReplicas(ctx context.Context, config Config) (replicas []*storedReplica, err error) {
	if _, err := s.fs.Stat(s.fs.PathJoin(s.directory, corruptionMarker)); err == nil {
		return nil, fmt.Errorf("%w: the previous run found a checksum mismatch", errInconsistent)
	}
	logs := map[GroupID]*entryLog{}
	s.log, err = wal.Open(s.fs, s.fs.PathJoin(s.directory, "log"), config.segmentBytes,
		func(record []byte, location wal.Location) {
			replayRecord(logs, record, location)
		})
	if err != nil {
		return nil, err
	}
	var partitions map[uint32]state.Metadata
	s.state, partitions, err = state.Open(ctx, state.Config{
		FS:           s.fs,
		Directory:    s.fs.PathJoin(s.directory, "state"),
		CacheBytes:   config.CacheBytes,
		OverlayBytes: config.OverlayBytes,
		OnFatalError: s.exitOnError,
	})
	if err != nil {
		return nil, err
	}
	for key := range s.log.ListRegisters() {
		_, exists := partitions[uint32(key)]
		if key>>32 == registerHardState>>32 && !exists && !getRegister[hardState](s.log, key).IsRemoved {
			return nil, fmt.Errorf("%w: group %d is missing", errInconsistent, uint32(key))
		}
	}
	for id, metadata := range partitions {
		stored := newStoredReplica(GroupID(id), metadata)
		if err := stored.attachLog(getRegister[hardState](s.log, registerHardState|uint64(id)),
			logs[stored.group]); err != nil {
			return nil, err
		}
		replicas = append(replicas, stored)
	}
	return replicas, nil
}

// attachLog combines the applied state with the register and entries of its group, which may be nil.
// They can predate the applied state, if the node stopped just after it installed a snapshot.
func (s *storedReplica) attachLog(register *hardState, entries *entryLog) error {
	if register == nil || register.Replica != s.record.ID {
		return nil
	}
	s.hardState = *register
	applied := s.metadata.Index
	if entries == nil {
		entries = &entryLog{baseIndex: applied}
	}
	if !register.IsRemoved && (entries.baseIndex > applied || max(entries.getLastIndex(), applied) < register.LastIndex) {
		return fmt.Errorf("%w: group %d has applied index %d and log indexes %d to %d, expected last index %d",
			errInconsistent, s.group, applied, entries.baseIndex+1, entries.getLastIndex(), register.LastIndex)
	}
	if entries.baseIndex == applied {
		entries.baseTerm = s.metadata.Term
	} else {
		// The term before the first recovered entry is unknown, so that entry becomes the base.
		entries.discardThrough(entries.baseIndex + 1)
	}
	if entries.hasEntry(applied, s.metadata.Term) {
		s.entries = entries
	}
	return nil
}

func (s *storage) closeFiles() (err error) {
	if s.log != nil {
		err = s.log.Close()
	}
	if s.state != nil {
		err = errors.Join(err, s.state.Close())
	}
	return err
}

func (s *storage) close() error { return errors.Join(s.closeFiles(), s.lock.Close()) }
