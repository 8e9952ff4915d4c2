package replication

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/version"
)

const (
	testTimeout      = 90 * time.Second
	testPollInterval = 5 * time.Millisecond
	testDirectory    = "/"
)

// testNode is a node whose disk is in memory and loses unsynced data at each stop.
type testNode struct {
	id         NodeID
	fs         *vfs.MemFS
	running    atomic.Pointer[runningNode]
	syncDelay  atomic.Int64
	isDiskFull atomic.Bool
	// isStateFull is isDiskFull for the tables alone, as if the log had recycled segments.
	isStateFull atomic.Bool
	// availableBytes, unless 0, is the free space that the disk reports.
	availableBytes atomic.Uint64
	// upgradeCount is added to the cluster version at the next start.
	upgradeCount uint32
}

type runningNode struct {
	*Runtime
	machine *journalMachine
}

// injectDiskFault limits a full disk to the log and the tables, because other writes end the
// process if they fail while the runtime closes.
func (n *testNode) injectDiskFault(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		for start := time.Now(); time.Since(start) < time.Duration(n.syncDelay.Load()); {
			time.Sleep(testPollInterval)
		}
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		isLog, isTable := strings.HasSuffix(operation.Path, ".log"), strings.HasSuffix(operation.Path, ".sst")
		if n.isDiskFull.Load() && (isLog || isTable) || n.isStateFull.Load() && isTable {
			time.Sleep(testPollInterval)
			return syscall.ENOSPC
		}
	}
	return nil
}

type direction struct{ from, to NodeID }

// testStream stalls its writes while its direction is blocked, as TCP does in a partition.
type testStream struct {
	net.Conn
	cluster   *testCluster
	direction direction
	closed    atomic.Bool
}

func (s *testStream) Write(data []byte) (int, error) {
	for s.cluster.isBlocked(s.direction) && !s.closed.Load() {
		time.Sleep(testPollInterval)
	}
	if len(data) > frameHeaderBytes {
		s.cluster.messageFrameCount.Add(1)
	}
	return s.Conn.Write(data)
}

func (s *testStream) Close() error {
	s.closed.Store(true)
	return s.Conn.Close()
}

type testCluster struct {
	t       testing.TB
	nodes   map[NodeID]*testNode
	layout  map[GroupID][]NodeID
	targets map[GroupID][]NodeID
	blocked sync.Map
	// messageFrameCount counts the writes that are more than an empty frame.
	messageFrameCount atomic.Int64
	history           map[GroupID]*groupHistory
}

// newCluster assigns groupCount groups to nodes 1 to founderCount. Node 1 leads group 0, and so on.
func newCluster(t testing.TB, nodeCount, founderCount, groupCount int) *testCluster {
	c := &testCluster{
		t: t, nodes: map[NodeID]*testNode{}, layout: map[GroupID][]NodeID{}, history: map[GroupID]*groupHistory{},
	}
	for group := range GroupID(groupCount) {
		c.history[group] = &groupHistory{acknowledged: map[uint64]uint64{}}
		for offset := range founderCount {
			c.layout[group] = append(c.layout[group], NodeID((int(group)+offset)%founderCount+1))
		}
	}
	c.targets = maps.Clone(c.layout)
	for id := NodeID(1); id <= NodeID(nodeCount); id++ {
		c.nodes[id] = &testNode{id: id, fs: vfs.NewCrashableMem()}
	}
	return c
}

func startCluster(t *testing.T, nodeCount, founderCount, groupCount int) *testCluster {
	t.Parallel()
	c := newCluster(t, nodeCount, founderCount, groupCount)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) listNodes() []NodeID { return slices.Sorted(maps.Keys(c.nodes)) }

func (c *testCluster) getRuntime(id NodeID) *runningNode { return c.nodes[id].running.Load() }

func (c *testCluster) isBlocked(link direction) bool {
	_, blocked := c.blocked.Load(link)
	return blocked
}

func (c *testCluster) blockTraffic(node NodeID, outgoing, incoming bool) {
	for other := range c.nodes {
		if outgoing {
			c.blocked.Store(direction{node, other}, true)
		}
		if incoming {
			c.blocked.Store(direction{other, node}, true)
		}
	}
}

func (c *testCluster) dialNode(from, to NodeID) (net.Conn, error) {
	target := c.getRuntime(to)
	if target == nil {
		return nil, errors.New("connection refused")
	}
	client, server := net.Pipe()
	go target.ServePeer(from, &testStream{Conn: server, cluster: c, direction: direction{to, from}})
	return &testStream{Conn: client, cluster: c, direction: direction{from, to}}, nil
}

func (c *testCluster) startNodes(ids ...NodeID) {
	for _, id := range ids {
		node, machine := c.nodes[id], &journalMachine{t: c.t, upgradeCount: c.nodes[id].upgradeCount}
		if node.running.Load() != nil {
			continue
		}
		runtime, err := Open(Config{
			NodeID:         id,
			Directory:      testDirectory,
			FS:             measuredFS{errorfs.Wrap(node.fs, errorfs.InjectorFunc(node.injectDiskFault)), node},
			CacheBytes:     1 << 20,
			Dial:           func(_ context.Context, to NodeID) (net.Conn, error) { return c.dialNode(id, to) },
			StateMachine:   machine,
			segmentBytes:   16 << 10,
			OverlayBytes:   32 << 10,
			clusterVersion: version.FirstRolling + node.upgradeCount,
		})
		require.NoError(c.t, err)
		node.running.Store(&runningNode{runtime, machine})
		go func() { _ = runtime.Bootstrap(context.Background(), c.layout) }()
	}
}

// copyDisk returns the disk of a node as a power failure would leave it.
func (c *testCluster) copyDisk(id NodeID) *vfs.MemFS {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return c.nodes[id].fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
}

// stopNodes cuts the power: whatever the runtimes write while they close is lost.
func (c *testCluster) stopNodes(ids ...NodeID) {
	for _, id := range ids {
		node := c.nodes[id]
		running := node.running.Swap(nil)
		if running == nil {
			continue
		}
		require.NoError(c.t, running.callOnLoop(func() error {
			node.fs = c.copyDisk(id)
			running.cancel()
			return nil
		}))
		node.syncDelay.Store(0)
		node.isDiskFull.Store(false)
		node.isStateFull.Store(false)
		require.NoError(c.t, running.Close())
	}
}

// pauseLoop stops the loop of a node, but not its readers, until the result is called.
func (c *testCluster) pauseLoop(id NodeID) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	c.getRuntime(id).postEvent(func() {
		close(paused)
		<-resumed
	})
	<-paused
	resume = sync.OnceFunc(func() { close(resumed) })
	c.t.Cleanup(resume)
	return resume
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(testPollInterval) {
		if time.Now().After(deadline) {
			for _, id := range c.listNodes() {
				if runtime := c.getRuntime(id); runtime != nil {
					c.t.Logf("node %d: %+v", id, runtime.GetStatus())
				}
			}
			require.FailNow(c.t, "timeout", "waiting until %s", description)
		}
	}
}

// waitUntilHealthy waits until each group has all of its voters, on the disks that the nodes now run on.
func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	for group := range c.layout {
		c.appendRecords(group, 1)
		count := c.history[group].getObservedCount()
		c.waitUntil("every group is healthy", func() bool {
			leader, _ := c.findLeader(group)
			return leader != nil && slices.ContainsFunc(leader.GetStatus(), func(status GroupStatus) bool {
				return status.Group == group && status.Healthy &&
					!slices.ContainsFunc(status.Voters, func(id NodeID) bool { return c.getLocalCount(id, group) < count })
			})
		})
	}
}

// findLeader returns the node with the highest announced term, or nil.
func (c *testCluster) findLeader(group GroupID) (leader *runningNode, term uint64) {
	for id := range c.nodes {
		if runtime := c.getRuntime(id); runtime != nil {
			if candidateTerm := runtime.machine.getTerm(group); candidateTerm > term {
				leader, term = runtime, candidateTerm
			}
		}
	}
	return leader, term
}

// moveLeader makes node id the leader of group and returns its term.
func (c *testCluster) moveLeader(group GroupID, id NodeID) (term uint64) {
	c.waitUntil("the leadership has moved", func() bool {
		var leader *runningNode
		leader, term = c.findLeader(group)
		return leader != nil && leader.TransferLeader(group, id) == nil && leader.config.NodeID == id
	})
	return term
}

func (c *testCluster) setReplicas(group GroupID, nodes ...NodeID) {
	c.targets[group] = nodes
	c.waitUntil("the target is committed", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		leader, _ := c.findLeader(group)
		return leader != nil && leader.SetReplicas(ctx, group, nodes) == nil
	})
}
