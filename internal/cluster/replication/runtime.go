package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// NodeID identifies a node, from 1 to 2^32-1.
type NodeID = uint64

// GroupID identifies a Raft group.
type GroupID = statemachine.ShardID

// Position identifies a log entry. Commands that were proposed together share one.
type Position struct {
	Group       GroupID
	Term, Index uint64
}

// StateMachine interprets the commands of every group. The calls for one group come from one
// goroutine at a time, and must not block.
type StateMachine interface {
	// Apply runs on every replica and must be deterministic. It may retain command. After a restart
	// it runs again for the commands whose writes were not yet on disk.
	Apply(txn kv.Txn, position Position, command []byte) (result any)
	// Reveal follows each Apply, in order. Reads overlap Apply and see none of its writes. They do not overlap
	// Reveal, and see the writes after it.
	Reveal(group GroupID, result any)
	// Publish runs on the leader, in log order, after the writes of Apply are visible and before
	// the proposal completes.
	Publish(position Position, priority Priority, result any)
	// SetLeadership reports the start and the end of a term in which this node leads. The start
	// follows the Apply of every command of earlier terms.
	SetLeadership(group GroupID, term uint64, isLeader bool)
}

// Config configures a Runtime.
type Config struct {
	NodeID NodeID
	// Directory is the data directory of the node. The runtime uses its "raft" subdirectory.
	Directory string
	FS        vfs.FS
	// CacheBytes is the memory for cached state. The default is 64 MiB.
	CacheBytes int64
	// OverlayBytes is the memory in which writes collect before they are flushed. The default is 32 MiB.
	OverlayBytes int64
	// Dial opens an authenticated stream, which node must pass to its Runtime.ServePeer.
	Dial         func(ctx context.Context, node NodeID) (net.Conn, error)
	StateMachine StateMachine
	// Witnesses is set if Directory can be an old copy. A replica without other members then awaits the hello of each of
	// these nodes.
	Witnesses []NodeID
	// LaterVoters holds the voters of each group at a time after the last write to Directory, if they are known.
	LaterVoters map[GroupID][]NodeID
	// PollOldReads, if set, is disk.FS.PollOldReads.
	PollOldReads func() bool
	// IsShortOfCPU, if set, reports whether goroutines wait long for a processor.
	IsShortOfCPU func() bool
	// FindSuccessor, if set, returns the node that campaigns first when the leader of group fails, or 0.
	FindSuccessor func(group GroupID) NodeID
	// WriteCheck, if set, makes a follower run every command and compare its writes with those of the leader. It is off
	// by default because copying the writes costs far less CPU. See journal/decisions/replica-comparison.md.
	WriteCheck Comparison

	// Tests lower segmentBytes to force log truncation.
	segmentBytes int
	// clusterVersion is version.FirstRolling, except in tests of upgrades. Later versions need no new lineage.
	clusterVersion uint32
}

// Runtime runs the replicas of one node. Its methods are safe for concurrent use.
type Runtime struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	events     eventQueue
	pacer      pacer
	storage    *storage
	// replicas is replaced, never modified, and only by the loop.
	replicas atomic.Pointer[map[GroupID]*replica]
	// founded is closed once the node knows its cluster.
	founded chan struct{}

	// The remaining fields belong to the loop.
	now       time.Duration
	startTime time.Duration
	identity  identity
	// isDiskTrusted is set if this process created the disk, or an operator vouched for it.
	isDiskTrusted bool
	founding      *founding
	// layout is the argument of Bootstrap until the cluster is founded.
	layout map[GroupID][]NodeID
	peers  map[NodeID]*peer
	// retired holds the replicas of an earlier disk id. Their data stays until their group has replaced them.
	retired map[GroupID]*replicaRecord
	// busy holds the groups whose partition is being received or deleted.
	busy             map[GroupID]bool
	roundEvents      []func()
	readyReplicas    []*replica
	pendingPeers     []*peer
	writer           logWriter
	checkpoint       checkpointState
	snapshotSlots    chan struct{}
	tickCount        uint64
	hasDeferralTimer bool
	stalls           stallMeter

	clocks peerClocks
	// entryBuffer is reused for each proposed entry, of which Raft makes its own copy.
	entryBuffer   []byte
	storageHealth storageHealth
}

// Open starts a runtime with the replicas in config.Directory. If they are corrupted, it moves them
// aside and starts empty, and the other nodes rebuild them.
func Open(config Config) (*Runtime, error) {
	if config.NodeID == 0 || config.NodeID > math.MaxUint32 {
		return nil, fmt.Errorf("node id %d is outside the range 1 to %d", config.NodeID, uint32(math.MaxUint32))
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, 64<<20)
	config.segmentBytes = cmp.Or(config.segmentBytes, 16<<20)
	config.OverlayBytes = cmp.Or(config.OverlayBytes, 32<<20)
	config.clusterVersion = cmp.Or(config.clusterVersion, version.FirstRolling)
	ctx, cancel := context.WithCancel(context.Background())
	storage, recovered, err := openStorage(ctx, config)
	if err != nil {
		cancel()
		return nil, err
	}
	now := clock.Now()
	runtime := &Runtime{
		config:        config,
		ctx:           ctx,
		cancel:        cancel,
		events:        eventQueue{wake: make(chan struct{}, 1)},
		pacer:         pacer{timer: time.NewTimer(0)},
		storage:       storage,
		founded:       make(chan struct{}),
		now:           now,
		startTime:     now,
		peers:         map[NodeID]*peer{},
		retired:       map[GroupID]*replicaRecord{},
		busy:          map[GroupID]bool{},
		writer:        newLogWriter(),
		snapshotSlots: make(chan struct{}, maxOutgoingSnapshots),
	}
	runtime.replicas.Store(&map[GroupID]*replica{})
	if err := runtime.startIncarnation(); err != nil {
		return nil, errors.Join(err, runtime.Close())
	}
	runtime.restoreReplicas(recovered)
	runtime.goroutines.Go(runtime.runLoop)
	runtime.goroutines.Go(runtime.runLogWriter)
	runtime.goroutines.Go(storage.state.RunScrub)
	return runtime, nil
}

// Close stops the runtime. Proposals in flight fail with status.Unavailable.
func (rt *Runtime) Close() error {
	rt.cancel()
	rt.goroutines.Wait()
	for _, replica := range rt.getReplicas() {
		replica.partition.Close()
	}
	return rt.storage.close()
}

func (rt *Runtime) getReplicas() map[GroupID]*replica { return *rt.replicas.Load() }
