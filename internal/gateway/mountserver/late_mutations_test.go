package mountserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

func TestRepetitionOfALateMutationKeepsItsAdmission(t *testing.T) {
	f := newFixture(t)
	request := &protocol.RemoveRequest{Location: f.createFile(), ID: f.newID()}
	sendRemoval := func(deadlines ...model.ShardTime) protocol.Outcome {
		request.ID.Deadlines = deadlines
		reply, err := membership.CallShard(t.Context(), f.router, request.GetShard(), mountrpc.Remove, request)
		require.NoError(t, err)
		return reply.Outcome
	}
	require.Equal(t, protocol.OutcomeLate, sendRemoval(model.ShardTime{}))
	require.Equal(t, protocol.OutcomeLate, sendRemoval(model.ShardTime{}))
	require.Equal(t, protocol.OutcomeApplied, sendRemoval())
	require.EqualValues(t, 1, f.syncer.admissionCount.Load())

	sendRemoval()
	require.EqualValues(t, 2, f.syncer.admissionCount.Load(), "the attempt that applied has used the admission")
}
