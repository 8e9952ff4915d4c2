package ownership

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// contest has one claim, which each check reads and replaces atomically.
type contest struct {
	held     claim
	revision uint64
	now      time.Duration
}

func (c *contest) runCheck(state *lineageState, hasQuorum bool) {
	next := c.held
	state.observeChallenge(&next, c.revision, hasQuorum, c.now)
	state.updateClaim(&next, hasQuorum, c.now)
	if next != c.held {
		c.held, c.revision = next, c.revision+1
		state.observeChallenge(&next, c.revision, hasQuorum, c.now)
	}
}

// runFor calls runChecks once a second.
func (c *contest) runFor(duration time.Duration, runChecks func()) {
	for end := c.now + duration; c.now < end; {
		c.now += time.Second
		runChecks()
	}
}

func TestChallengeTakesOverOnlyAfterItsTimeout(t *testing.T) {
	c, rebooted := &contest{held: claim{Lineage: "former"}}, &lineageState{proposed: "next"}
	c.runFor(firstChallengeDelay+challengeTimeout, func() { c.runCheck(rebooted, false) })
	require.Equal(t, "former", c.held.Lineage)
	c.runFor(time.Second, func() { c.runCheck(rebooted, false) })
	require.Equal(t, claim{Lineage: "next"}, c.held)
}

func TestRefusedCopyDoesNotTakeOverWhileTheOriginalRestarts(t *testing.T) {
	c := &contest{held: claim{Lineage: "original"}}
	original, duplicate := &lineageState{proposed: "original"}, &lineageState{proposed: "copy"}
	c.runFor(time.Minute, func() { c.runCheck(duplicate, true); c.runCheck(original, true) })
	require.EqualValues(t, 2, c.revision)
	c.runFor(time.Hour, func() { c.runCheck(duplicate, true) })
	require.Equal(t, claim{Lineage: "original"}, c.held)
}

func TestIsolatedGatewayTakesOverOnceTheOthersAreLost(t *testing.T) {
	c := &contest{held: claim{Lineage: "majority"}}
	majority, isolated := &lineageState{proposed: "majority"}, &lineageState{proposed: "survivor"}
	c.runFor(time.Minute, func() { c.runCheck(isolated, false); c.runCheck(majority, true) })
	require.Equal(t, "majority", c.held.Lineage)
	c.runFor(challengeRetryDelay+challengeTimeout+time.Second, func() { c.runCheck(isolated, false) })
	require.Equal(t, claim{Lineage: "survivor"}, c.held)
}

func TestMinorityDoesNotKeepARebootedMajorityFromServing(t *testing.T) {
	c := &contest{held: claim{Lineage: "minority"}}
	minority, majority := &lineageState{proposed: "other", adopted: "minority"}, &lineageState{proposed: "majority"}
	c.runFor(time.Hour, func() { c.runCheck(majority, true); c.runCheck(minority, false) })
	require.Equal(t, "majority", c.held.Lineage)
}

func TestLineageFileIsInvalidInACopyOfItsDirectory(t *testing.T) {
	original, duplicate := t.TempDir(), t.TempDir()
	require.NoError(t, writeLineageFile(original, "token"))
	require.NoError(t, os.CopyFS(duplicate, os.DirFS(original)))
	require.Equal(t, "token", readLineageFile(original))
	require.Empty(t, readLineageFile(duplicate))
}
