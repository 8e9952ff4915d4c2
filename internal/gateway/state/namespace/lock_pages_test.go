package namespace_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// byteCounter counts the bytes of the values that a command reads and writes.
type byteCounter struct {
	*kv.UndoTxn
	byteCount int
}

func (c *byteCounter) Get(key []byte) []byte {
	value := c.UndoTxn.Get(key)
	c.byteCount += len(value)
	return value
}

func (c *byteCounter) Set(key, value []byte) {
	c.byteCount += len(value)
	c.UndoTxn.Set(key, value)
}

func TestLockRequestTouchesBoundedStateUpToTheLimit(t *testing.T) {
	const lockLimit = 16384
	s, registry := newSimulation(t), statemachine.NewRegistry()
	state.Register(registry)
	h := s.addHost("h0")
	file := h.createFile(scan, "x")
	for count, index := range rand.New(rand.NewPCG(1, 0)).Perm(lockLimit) {
		command := &namespace.LockCommand{
			Origin: h.origin, Request: h.newLock(file, model.LockExclusive, uint64(2*index), uint64(2*index+1)),
		}
		command.Request.Lock.Owner = uint64(index)
		state := &byteCounter{UndoTxn: &kv.UndoTxn{Txn: s.States[root.Home()]}}
		result, err := registry.NewTxn(state, statemachine.LogPosition{
			Shard: root.Home(), ShardCount: shardCount,
		}).Apply(namespace.SetLock.ID, wire.Encode(command))
		require.NoError(t, err)
		require.NoError(t, result.(*namespace.Result).GetError())
		require.Less(t, state.byteCount, 12<<10, "with %d locks", count)
		if count == 100 || count == 6000 || count == lockLimit-1 {
			t.Logf("%d locks: %d bytes", count, state.byteCount)
		}
	}
	require.Equal(t, status.NoSpace, status.GetCode(h.setLock(file, model.LockShared, 1, 2)))
}

func TestThousandsOfRangeLocksMatchPerByteModelAcrossRenames(t *testing.T) {
	const byteCount = 4096
	seed := rand.Uint64()
	t.Log("seed", seed)
	s, random := newSimulation(t), rand.New(rand.NewPCG(seed, 0))
	hosts := []*host{s.addHost("h0"), s.addHost("h1"), s.addHost("h2")}
	file, target := hosts[0].createFile(scan, "x"), locate(hosts[0].createRemoteDirectory(), "moved")
	modes := map[model.LeaseEpoch]*[byteCount]model.LockMode{hosts[0].epoch: {}, hosts[1].epoch: {}, hosts[2].epoch: {}}
	for round := range 12 {
		for range 500 {
			h, mode, start := hosts[random.IntN(3)], model.LockMode(random.IntN(3)), random.Uint64N(byteCount)
			end := min(start+1+random.Uint64N(3), byteCount)
			if random.IntN(50) == 0 || round%6 == 5 && mode == model.LockNone { // Such a round empties most pages.
				end = min(start+1+random.Uint64N(400), byteCount)
			}
			expected := status.OK
			for epoch, held := range modes {
				for _, other := range held[start:end] {
					if epoch != h.epoch && min(other, mode) != model.LockNone && max(other, mode) == model.LockExclusive {
						expected = status.WouldBlock
					}
				}
			}
			require.Equal(t, expected, status.GetCode(h.setLock(file, mode, start, end)))
			for offset := start; expected == status.OK && offset < end; offset++ {
				modes[h.epoch][offset] = mode
			}
		}
		require.NoError(t, hosts[0].renameEntry(file.Location, target))
		require.Empty(t, mustCall(s, namespace.ListLocks.Operation, file.Location.Directory.Home(), &wire.Empty{}).Locks)
		file, target = hosts[0].openFile(target), file.Location
		listed := map[model.LeaseEpoch]*[byteCount]model.LockMode{hosts[0].epoch: {}, hosts[1].epoch: {}, hosts[2].epoch: {}}
		for _, info := range mustCall(s, namespace.ListLocks.Operation, file.Location.Directory.Home(), &wire.Empty{}).Locks {
			for offset := info.Lock.Start; offset < info.Lock.End; offset++ {
				listed[info.Lock.Epoch][offset] += info.Lock.Mode
			}
		}
		require.Equal(t, modes, listed)
	}
}
