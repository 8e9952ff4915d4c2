package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCandidateCountsNoVoteAfterLosingAnEarlierVoter(t *testing.T) {
	for name, loseVoter := range map[string]func(*peer){
		"disconnected": func(voter *peer) { voter.outbound = nil },
		"silent":       func(voter *peer) { voter.grant.Store(&grant{}) },
		"new disk":     func(voter *peer) { voter.disk++ },
	} {
		t.Run(name, func(t *testing.T) {
			const term = 7
			candidate := &replica{}
			for range 3 {
				voter := &remoteReplica{peer: &peer{runtime: &Runtime{}, outbound: &connection{}}}
				voter.peer.grant.Store(&grant{expiry: time.Second})
				candidate.remotes = append(candidate.remotes, voter)
			}
			first, second, third := candidate.remotes[0], candidate.remotes[1], candidate.remotes[2]
			require.True(t, candidate.recordVote(first, term))
			require.True(t, candidate.recordVote(second, term))
			loseVoter(first.peer)
			require.False(t, candidate.recordVote(third, term))
			require.True(t, candidate.recordVote(third, term+1), "the lost voter has no vote in the next term")
		})
	}
}
