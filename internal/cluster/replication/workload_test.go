package replication

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const tableRecords = 'r'

var (
	countKey = []byte("count")
	// Each command adds journalMachine.upgradeCount to upgradeSumKey, so its effect differs between versions.
	upgradeSumKey = []byte("upgrade sum")
)

// journalMachine stores each command under the next number, which is its result.
type journalMachine struct {
	t            testing.TB
	terms        sync.Map
	upgradeCount uint32
}

func (m *journalMachine) Apply(txn kv.Txn, _ Position, command []byte) any {
	number := kv.Increment(txn, countKey)
	txn.Set(kv.MakeKey(tableRecords, number), command)
	kv.SetUint64(txn, upgradeSumKey, kv.GetUint64(txn, upgradeSumKey)+uint64(m.upgradeCount))
	return number
}

func (*journalMachine) Reveal(GroupID, any) {}

func (m *journalMachine) Publish(position Position, _ Priority, _ any) {
	assert.Equal(m.t, position.Term, m.getTerm(position.Group), "Publish outside an announced term")
}

func (m *journalMachine) SetLeadership(group GroupID, term uint64, isLeader bool) {
	if isLeader {
		assert.Zero(m.t, m.getTerm(group), "term %d starts before the previous one ends", term)
		m.terms.Store(group, term)
	} else {
		assert.True(m.t, m.terms.CompareAndDelete(group, term), "term %d ends without a start", term)
	}
}

func (m *journalMachine) getTerm(group GroupID) uint64 {
	value, _ := m.terms.Load(group)
	term, _ := value.(uint64)
	return term
}

// groupHistory is what the clients of one group have been told.
type groupHistory struct {
	mutex sync.Mutex
	// acknowledged maps a record number to the id of its command.
	acknowledged  map[uint64]uint64
	refused       []uint64
	observedCount uint64
}

func (rt *groupHistory) getObservedCount() uint64 {
	rt.mutex.Lock()
	defer rt.mutex.Unlock()
	return rt.observedCount
}

// tryAppend proposes one record, and checks the result against every operation that ended before.
func (c *testCluster) tryAppend(runtime *runningNode, group GroupID, term uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	history, id := c.history[group], rand.Uint64()
	command := make([]byte, 8+rand.IntN(1<<rand.IntN(13)))
	binary.BigEndian.PutUint64(command, id)
	countBefore := history.getObservedCount()
	result, err := runtime.Submit(group, term, command, PriorityUrgent).Wait(ctx)

	history.mutex.Lock()
	defer history.mutex.Unlock()
	if err == nil {
		number := result.(uint64)
		assert.Greater(c.t, number, countBefore, "group %d lost a record", group)
		assert.Zero(c.t, history.acknowledged[number], "group %d acknowledged record %d twice", group, number)
		history.acknowledged[number], history.observedCount = id, max(history.observedCount, number)
	} else if !status.Is(err, status.Unavailable) {
		history.refused = append(history.refused, id)
	}
	return err
}

// tryRead reads the record count, and checks it against every operation that ended before.
func (c *testCluster) tryRead(runtime *runningNode, group GroupID, term uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
	defer cancel()
	history := c.history[group]
	countBefore := history.getObservedCount()
	return runtime.Read(ctx, group, term, func(reader kv.Reader) {
		count := kv.GetUint64(reader, countKey)
		assert.GreaterOrEqual(c.t, count, countBefore, "stale read of group %d on node %d", group, runtime.config.NodeID)
		history.mutex.Lock()
		defer history.mutex.Unlock()
		history.observedCount = max(history.observedCount, count)
	})
}

func (c *testCluster) appendRecords(group GroupID, count int) {
	c.t.Helper()
	for range count {
		c.waitUntil("a record is committed", func() bool {
			leader, term := c.findLeader(group)
			return leader != nil && c.tryAppend(leader, group, term) == nil
		})
	}
}

// startWorkload reads and writes on every node that claims to lead, until the result is called.
func (c *testCluster) startWorkload() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for group := range c.layout {
		for id := range c.nodes {
			for _, operation := range []func(*runningNode, GroupID, uint64) error{c.tryAppend, c.tryAppend, c.tryRead} {
				workers.Go(func() {
					for clock.Sleep(ctx, rand.N(20*time.Millisecond)) == nil {
						if runtime := c.getRuntime(id); runtime != nil && runtime.machine.getTerm(group) != 0 {
							// The operation checks its own result, and faults make errors legitimate.
							_ = operation(runtime, group, runtime.machine.getTerm(group))
						}
					}
				})
			}
		}
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// getLocalCount returns 0 if the node is stopped or has no replica.
func (c *testCluster) getLocalCount(id NodeID, group GroupID) (count uint64) {
	if runtime := c.getRuntime(id); runtime != nil {
		_ = runtime.ReadLocal(group, func(reader kv.Reader) { count = kv.GetUint64(reader, countKey) })
	}
	return count
}

// verifyReplicas checks that exactly the target nodes hold each group, with every acknowledged record and no refused
// one.
func (c *testCluster) verifyReplicas() {
	c.t.Helper()
	c.waitUntilHealthy()
	for group, history := range c.history {
		for id := range c.nodes {
			if !slices.Contains(c.targets[group], id) {
				c.waitUntil("a removed replica is deleted", func() bool { return c.getLocalCount(id, group) == 0 })
				continue
			}
			numbers := map[uint64]uint64{}
			require.NoError(c.t, c.getRuntime(id).ReadLocal(group, func(reader kv.Reader) {
				kv.ScanPrefix(reader, []byte{tableRecords}, func(key, value []byte) bool {
					numbers[binary.BigEndian.Uint64(value)] = binary.BigEndian.Uint64(key[1:])
					return true
				})
			}))
			for number, command := range history.acknowledged {
				require.Equal(c.t, number, numbers[command], "acknowledged record of group %d on node %d", group, id)
			}
			for _, command := range history.refused {
				require.Zero(c.t, numbers[command], "refused record of group %d on node %d", group, id)
			}
		}
	}
}
