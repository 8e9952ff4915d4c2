package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func TestSaveCommitsOnlyWithAMajorityOfVotersForOneEntry(t *testing.T) {
	leader := &protocol.StoredSave{
		Replica: 1, Term: 7, Index: 9, Voters: []uint64{1, 2, 3, 4, 5}, Result: &protocol.FileReply{},
	}
	follower := &protocol.StoredSave{Replica: 2, Term: 7, Index: 9}
	learner := &protocol.StoredSave{Replica: 6, Term: 7, Index: 9}
	reports := []*protocol.StoredSave{
		leader, follower, follower, learner, {Replica: 3, Term: 8, Index: 9}, {Replica: 4, Term: 7, Index: 10},
	}
	require.Nil(t, findCommittedResult(reports))
	reports = append(reports, &protocol.StoredSave{Replica: 5, Term: 7, Index: 9})
	require.Nil(t, findCommittedResult(reports[1:]))
	require.Same(t, leader.Result, findCommittedResult(reports))
}
