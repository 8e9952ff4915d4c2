package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// corruptFiles inverts one byte of each file in directory whose name contains pattern. A negative offset counts from
// the end.
func corruptFiles(t testing.TB, fs vfs.FS, directory, pattern string, offset int64) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) })
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := fs.OpenReadWrite(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		if info.Size() > 0 {
			data, position := make([]byte, 1), (offset+info.Size())%info.Size()
			_, err = file.ReadAt(data, position)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{^data[0]}, position)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

func (c *testCluster) waitForCheckpoint(id NodeID, group GroupID) {
	runtime := c.getRuntime(id)
	c.waitUntil("the log is truncated", func() (isTruncated bool) {
		c.appendRecords(group, 10)
		require.NoError(c.t, runtime.callOnLoop(func() error {
			isTruncated = runtime.getReplicas()[group].log.baseIndex > 1
			return nil
		}))
		return isTruncated
	})
	c.waitUntilHealthy()
}

func TestDamagedDiskIsRebuilt(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"wiped":         func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/raft")) },
		"log missing":   func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/raft/log")) },
		"state missing": func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.RemoveAll("/raft/state")) },
		"log":           func(t *testing.T, fs vfs.FS) { corruptFiles(t, fs, "/raft/log", ".log", 100) },
		"manifest":      func(t *testing.T, fs vfs.FS) { corruptFiles(t, fs, "/raft/state", "MANIFEST", 20) },
		"options":       func(t *testing.T, fs vfs.FS) { corruptFiles(t, fs, "/raft/state", "OPTIONS", 0) },
		"table footer":  func(t *testing.T, fs vfs.FS) { corruptFiles(t, fs, "/raft/state", ".sst", -3) },
		"marked":        func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.MkdirAll("/raft/"+corruptionMarker, 0o700)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 2)
			c.waitForCheckpoint(1, 0)
			c.stopNodes(1)
			damage(t, c.nodes[1].fs)
			c.startNodes(1)
			c.verifyReplicas()
		})
	}
}

// Nodes 1 and 2 commit a record without node 3, and node 2 then forgets it. If node 2 voted, it
// would elect a leader without the record.
func TestNodeThatForgotWritesDoesNotVote(t *testing.T) {
	for _, name := range []string{"empty disk", "old disk", "old disk after several restarts"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1)
			replacement := c.copyDisk(2)
			if name == "empty disk" {
				replacement = vfs.NewCrashableMem()
			}
			c.waitUntilHealthy()
			c.waitUntilWitnessed(2, 3)
			c.blockTraffic(3, true, true)
			c.appendRecords(0, 5)
			c.stopNodes(1, 2)
			c.nodes[2].fs = replacement
			if name == "old disk after several restarts" {
				for range 40 {
					c.startNodes(2)
					c.stopNodes(2)
				}
			}
			c.blocked.Clear()
			c.startNodes(2)
			require.Never(t, func() bool {
				leader, term := c.findLeader(0)
				return leader != nil && c.tryRead(leader, 0, term) == nil
			}, 4*time.Second, 50*time.Millisecond)
			c.startNodes(1)
			c.verifyReplicas()
		})
	}
}

func (c *testCluster) waitUntilWitnessed(subject, observer NodeID) {
	var expected witness
	runtime := c.getRuntime(subject)
	require.NoError(c.t, runtime.callOnLoop(func() error {
		expected = witness{runtime.identity.Disk, runtime.identity.getIncarnation(), runtime.writer.durableSequence}
		return nil
	}))
	runtime = c.getRuntime(observer)
	c.waitUntil("the log sequence is witnessed", func() (isWitnessed bool) {
		require.NoError(c.t, runtime.callOnLoop(func() error {
			isWitnessed = slices.ContainsFunc(runtime.getPeer(subject).witnesses, func(seen witness) bool {
				return seen.Disk == expected.Disk && seen.Sequence >= expected.Sequence
			})
			return nil
		}))
		return isWitnessed
	})
}

func TestFiveNodesSurviveTheLossOfTwoWithTheirDisks(t *testing.T) {
	c := startCluster(t, 5, 5, 5)
	stopWorkload := c.startWorkload()
	for _, lost := range [][]NodeID{{1, 2}, {3, 5}, {4, 1}} {
		c.stopNodes(lost...)
		for group := range c.layout {
			c.appendRecords(group, 5)
		}
		for _, id := range lost {
			c.nodes[id].fs = vfs.NewCrashableMem()
		}
		c.startNodes(lost...)
		c.waitUntilHealthy()
	}
	stopWorkload()
	c.verifyReplicas()
}

func TestPowerLossOfEveryNodeLosesNothingAndResetsNoDisk(t *testing.T) {
	c := startCluster(t, 3, 3, 3)
	disk := c.getRuntime(1).getReplicas()[0].disk
	stopWorkload := c.startWorkload()
	for range 4 {
		c.appendRecords(0, 100)
		c.stopNodes(1, 2, 3)
		c.startNodes(1, 2, 3)
	}
	stopWorkload()
	c.verifyReplicas()
	require.Equal(t, disk, c.getRuntime(1).getReplicas()[0].disk)
}

func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	for name, applyFault := range map[string]func(*testNode){
		"full": func(node *testNode) { node.isDiskFull.Store(true) },
		"slow": func(node *testNode) { node.syncDelay.Store(int64(time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1)
			c.moveLeader(0, 1)
			applyFault(c.nodes[1])
			c.appendRecords(0, 100)
			c.clearFaults()
			c.verifyReplicas()
		})
	}
}

func TestLeaderWithADegradedDiskHandsOver(t *testing.T) {
	c := startCluster(t, 3, 3, 1)
	c.moveLeader(0, 1)
	c.nodes[1].syncDelay.Store(int64(slowWriteDuration / 2))
	stopWorkload := c.startWorkload()
	c.waitUntil("another node leads", func() bool {
		leader, _ := c.findLeader(0)
		return leader != nil && leader.config.NodeID != 1
	})
	stopWorkload()
	c.verifyReplicas()
}

func (c *testCluster) clearFaults() {
	c.blocked.Clear()
	for _, node := range c.nodes {
		node.isDiskFull.Store(false)
		node.syncDelay.Store(0)
	}
	c.startNodes(c.listNodes()...)
}
