package namespace_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func TestLongQueuesKeepTheirOrderInBothLockSpaces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newSimulation(t).addHost("h0")
		file, locations := h.createFile(scan, "x"), []model.Location{scan, locate(h.createRemoteDirectory(), "moved")}
		ownersBySpace, lastOwner := map[bool][]uint64{}, uint64(0)
		setLock := func(isFlock bool, owner uint64, mode model.LockMode, isCancellation bool) {
			request := h.newLock(file, mode, 0, model.LockEnd)
			request.Lock.Flock, request.Lock.Owner, request.WaiterID, request.Cancel = isFlock, owner, owner, isCancellation
			_, err := runMutation(h, namespace.SetLock, namespace.LockCommand{Request: request})
			require.NoError(t, err)
		}
		removeOwner := func(isFlock bool, index int) {
			setLock(isFlock, ownersBySpace[isFlock][index], model.LockNone, index > 0)
			ownersBySpace[isFlock] = slices.Delete(ownersBySpace[isFlock], index, index+1)
		}
		for range 12 {
			isFlock, count := rapid.Bool().Draw(t, "flock"), 40-rapid.IntRange(0, 39).Draw(t, "count")
			switch length := len(ownersBySpace[isFlock]); rapid.SampledFrom([]string{"queue", "unlock", "cancel", "rename"}).
				Draw(t, "step") {
			case "queue":
				for range count {
					lastOwner++
					setLock(isFlock, lastOwner, model.LockExclusive, false)
					ownersBySpace[isFlock] = append(ownersBySpace[isFlock], lastOwner)
				}
			case "unlock":
				for range min(count, length) {
					removeOwner(isFlock, 0)
				}
			case "cancel":
				if length > 0 {
					removeOwner(isFlock, count%length)
				}
			default:
				require.NoError(t, h.renameEntry(locations[0], locations[1]))
				slices.Reverse(locations)
			}
			listed := map[bool][]uint64{}
			for _, info := range mustCall(h.simulation, namespace.ListLocks.Operation, locations[0].Directory.Home(),
				&wire.Empty{}).Locks {
				require.Equal(t, len(listed[info.Lock.Flock]) > 0, info.Waiting)
				listed[info.Lock.Flock] = append(listed[info.Lock.Flock], info.Lock.Owner)
			}
			for space, owners := range ownersBySpace {
				require.True(t, slices.Equal(owners, listed[space]), "listed %v, expected %v", listed[space], owners)
			}
		}
		for space, owners := range ownersBySpace {
			for range owners {
				removeOwner(space, 0)
			}
		}
		const tableWaiterPage = 0x6d
		for _, state := range h.States {
			require.Zero(t, kv.DeletePrefix(state, []byte{tableWaiterPage}, 1))
		}
	})
}
