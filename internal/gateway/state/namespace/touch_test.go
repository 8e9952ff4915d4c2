package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestBurstOfEntriesSendsFewTouchesAndEndsAtItsLastTime(t *testing.T) {
	h := newSimulation(t).addHost("a")
	directory := h.createRemoteDirectory()
	var lastTime int64
	for index := range 100 {
		h.Time += 1000
		request := protocol.CreateRequest{ID: h.newID(), Location: locate(directory, fmt.Sprint(index)), Kind: model.KindFile}
		result := mustCall(h.simulation, namespace.Create.Operation, directory.Home(), &namespace.CreateCommand{Origin: h.origin, Request: request})
		lastTime = result.Reply.Snapshot.Stat.ChangeTime
	}
	outbox := mustCall(h.simulation, statemachine.ReadOutbox.Operation, directory.Home(), &statemachine.OutboxPosition{Target: root.Home()})
	require.LessOrEqual(t, len(outbox.Envelopes), 2)
	h.DeliverAll()
	record := mustCall(h.simulation, namespace.GetDirectory.Operation, directory.Home(), &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: directory}})
	require.Equal(t, lastTime, h.openFile(record.Location).Snapshot.Stat.Attributes.ModifyTime)
}
