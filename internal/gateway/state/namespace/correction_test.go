package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestMarkerCorrectsALargeDirectoryInBoundedCommandsAndInOrder(t *testing.T) {
	const entryCount = 3000
	for clusterVersion, firstCount := range map[int]int{4: entryCount, 5: 1024} {
		h := newSimulation(t).addHost("h1")
		h.ClusterVersion, h.Time = clusterVersion, h.Time+1
		directory := h.createDirectory(root, "d")
		putMarker := func(mode uint32) {
			marker := &namespace.Metadata{
				File: model.FileRef{Location: locate(root, "d"), Inode: directory}, WriteTime: 1,
				Attributes: model.Attributes{Mode: mode},
			}
			h.Update(root.Home()+1, func(txn *statemachine.Txn) { namespace.MarkerImported.Send(txn, root.Home(), marker) })
			h.DeliverAll()
		}
		putMarker(0o755)
		var batch keytable.TransitionBatch
		for index := range entryCount {
			request := &keytable.Import{
				Directory: directory, Kind: model.KindFile, Version: keytable.Version{ID: "v1", Size: 1},
				Attributes: model.Attributes{Mode: 0o644}, Missing: protocol.SetPermissions,
			}
			batch.Transitions = append(batch.Transitions, keytable.Transition{Key: fmt.Sprint("d/", index), Import: request})
		}
		mustCall(h.simulation, keytable.Apply.Operation, directory.Home(), &batch)
		h.DeliverAll()
		countModes := func() map[uint32]int {
			counts := map[uint32]int{}
			namespace.ScanEntries(h.States[directory.Home()], directory, "", func(_ model.Location, value []byte) bool {
				counts[namespace.DecodeEntryHeader(value).Stat.Attributes.Mode]++
				return true
			})
			return counts
		}
		putMarker(0o750)
		require.Equal(t, firstCount, countModes()[0o640])
		putMarker(0o700)
		for isPending := true; isPending; {
			isPending = mustCall(h.simulation, bucketsync.AdvanceCorrections.Operation, directory.Home(),
				&namespace.DirectoryPage{}).After != 0
		}
		require.Equal(t, map[uint32]int{0o600: entryCount}, countModes())
	}
}
