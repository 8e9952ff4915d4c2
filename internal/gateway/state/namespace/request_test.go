package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestMutationThatFailsAfterItsWritesHasNoEffect(t *testing.T) {
	const shardCount, home, otherShard = 2, 1, 2
	failingCommand := statemachine.NewCommand[CreateCommand, Result](1419, "test.fail")
	writtenKey := MakeEntryKey(model.Location{Directory: model.RootDirectory, Name: "partial"})
	registry := statemachine.NewRegistry()
	Register(registry)
	failingCommand.Handle(registry, applyOnce(func(txn *statemachine.Txn, _ *CreateCommand) (*Result, error) {
		txn.Set(writtenKey, []byte{1})
		nameVacated.Send(txn, otherShard, &model.Location{})
		return nil, errExists
	}))
	simulator := statemachine.NewSimulator(registry, shardCount)
	lease, err := AcquireLease.Call(t.Context(), simulator, home, &LeaseRecord{Host: "host"})
	require.NoError(t, err)
	query := &statemachine.OutboxPosition{Target: otherShard}
	before, err := statemachine.ReadOutbox.Call(t.Context(), simulator, home, query)
	require.NoError(t, err)

	command := &CreateCommand{Origin: Origin{Host: "host"}}
	command.Request.ID = model.RequestID{Epoch: lease.Epoch, Sequence: 1}
	result, err := failingCommand.Call(t.Context(), simulator, home, command)
	require.NoError(t, err)
	require.Equal(t, status.GetCode(errExists), result.Code)
	require.Nil(t, simulator.States[home].Get(writtenKey))
	after, err := statemachine.ReadOutbox.Call(t.Context(), simulator, home, query)
	require.NoError(t, err)
	require.Equal(t, before, after)
}
