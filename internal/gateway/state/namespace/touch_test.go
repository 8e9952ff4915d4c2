package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// addEntry creates a file in directory at a later time, which it returns.
func (h *host) addEntry(directory model.InodeID, name string) (changeTime int64) {
	h.Time += 1000
	command := &namespace.CreateCommand{Origin: h.origin}
	command.Request = protocol.CreateRequest{ID: h.newID(), Location: locate(directory, name), Kind: model.KindFile}
	return mustCall(h.simulation, namespace.Create.Operation, directory.Home(), command).Reply.Snapshot.Stat.ChangeTime
}

func (h *host) getDirectoryLocation(directory model.InodeID) model.Location {
	query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: directory}}
	return mustCall(h.simulation, namespace.GetDirectory.Operation, directory.Home(), query).Location
}

func TestBurstOfEntriesSendsOneMessageAndEndsAtItsLastTime(t *testing.T) {
	h := newSimulation(t).addHost("a")
	home := h.createRemoteDirectory().Home()
	var directories []model.InodeID
	for index := 0; len(directories) < 3; index++ {
		name := fmt.Sprint("sibling", index)
		if model.GetPrefixShard(name+"/", shardCount) == home {
			directories = append(directories, h.createDirectory(root, name))
		}
	}
	lastTimes := map[model.InodeID]int64{}
	for index := range 100 {
		directory := directories[index%len(directories)]
		lastTimes[directory] = h.addEntry(directory, fmt.Sprint(index))
	}
	mustCall(h.simulation, statemachine.DrainDirtySets.Operation, home, &wire.Empty{})
	position := &statemachine.OutboxPosition{Target: root.Home()}
	require.Len(t, mustCall(h.simulation, statemachine.ReadOutbox.Operation, home, position).Envelopes, 1)
	h.DeliverAll()
	for directory, lastTime := range lastTimes {
		require.Equal(t, lastTime, h.openFile(h.getDirectoryLocation(directory)).Snapshot.Stat.Attributes.ModifyTime)
	}
}

func TestTimeOfAnEntryFollowsTheRenameOfItsDirectory(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		h := newSimulation(t).addHost("a")
		directory := h.createRemoteDirectory()
		source, target := h.getDirectoryLocation(directory), locate(h.createDirectory(root, "parent"), "renamed")
		changeTime := h.addEntry(directory, "file")
		if isDrained {
			mustCall(h.simulation, statemachine.DrainDirtySets.Operation, directory.Home(), &wire.Empty{})
		}
		require.NoError(t, h.renameEntry(source, target))
		h.DeliverAll()
		require.GreaterOrEqual(t, h.openFile(target).Snapshot.Stat.Attributes.ModifyTime, changeTime)
	}
}
