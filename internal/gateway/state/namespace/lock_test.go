package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestRangeLocksMatchPerByteModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const byteCount = 8
		s := newSimulation(t)
		hosts := []*host{s.addHost("h0"), s.addHost("h1"), s.addHost("h2")}
		file := hosts[0].createFile(scan, "x")
		var modes [3][byteCount]model.LockMode
		for range 40 {
			index := rapid.IntRange(0, 2).Draw(t, "host")
			mode := model.LockMode(rapid.IntRange(0, 2).Draw(t, "mode"))
			start := rapid.Uint64Range(0, byteCount-1).Draw(t, "start")
			end := rapid.Uint64Range(start+1, byteCount).Draw(t, "end")
			expected := status.OK
			for other := range modes {
				for _, held := range modes[other][start:end] {
					if other != index && min(held, mode) != model.LockNone && max(held, mode) == model.LockExclusive {
						expected = status.WouldBlock
					}
				}
			}
			require.Equal(t, expected, status.GetCode(hosts[index].setLock(file, mode, start, end)))
			for offset := start; expected == status.OK && offset < end; offset++ {
				modes[index][offset] = mode
			}
		}
	})
}

func TestWaitersAreGrantedInOrder(t *testing.T) {
	s := newSimulation(t)
	reader, writer, lateReader := s.addHost("h0"), s.addHost("h1"), s.addHost("h2")
	file := reader.createFile(scan, "x")
	require.NoError(t, reader.setLock(file, model.LockShared, 0, model.LockEnd))
	isWriterGranted := writer.queueLock(file, model.LockExclusive)
	isLateReaderGranted := lateReader.queueLock(file, model.LockShared)

	require.NoError(t, reader.setLock(file, model.LockNone, 0, model.LockEnd))
	require.True(t, isWriterGranted())
	require.False(t, isLateReaderGranted())
	require.NoError(t, writer.setLock(file, model.LockNone, 0, model.LockEnd))
	require.True(t, isLateReaderGranted())
}

func TestLockFollowsRenameAcrossShards(t *testing.T) {
	s := newSimulation(t)
	holder, other := s.addHost("h0"), s.addHost("h1")
	file, remote := holder.createFile(scan, "x"), locate(holder.createRemoteDirectory(), "moved")
	require.NoError(t, holder.setLock(file, model.LockExclusive, 0, 1))
	require.NoError(t, other.renameEntry(scan, remote))
	require.Equal(t, status.WouldBlock, status.GetCode(other.setLock(other.openFile(remote), model.LockShared, 0, 1)))
	require.NoError(t, holder.setLock(file, model.LockNone, 0, 1))
	require.NoError(t, other.setLock(other.openFile(remote), model.LockShared, 0, 1))
}

func TestP5EveryShardFencesBeforeNextHolderIsGranted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t)
		paused, next := s.addHost("paused"), s.addHost("next")
		file := paused.createFile(scan, "x")
		require.NoError(t, paused.setLock(file, model.LockExclusive, 0, model.LockEnd))
		isGranted := next.queueLock(file, model.LockExclusive)

		paused.expireLease()
		for !isGranted() {
			s.DeliverNext(rapid.SampledFrom(s.ListLinks()).Draw(t, "link"))
		}
		for _, state := range s.States[1:] {
			require.Equal(t, status.Fenced, status.GetCode(namespace.CheckLease(state, paused.epoch, "paused")))
		}
		_, err := paused.trySave(paused.newSave(file, 0, "late"))
		require.Equal(t, status.Fenced, status.GetCode(err))
	})
}

func TestHostCannotUseAnotherHostsLease(t *testing.T) {
	s := newSimulation(t)
	owner, other := s.addHost("h0"), s.addHost("h1")
	other.epoch = owner.epoch
	_, err := other.tryCreate(scan, model.KindFile)
	require.Equal(t, status.PermissionDenied, status.GetCode(err))
}
