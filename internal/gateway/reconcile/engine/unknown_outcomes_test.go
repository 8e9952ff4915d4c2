package engine_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const lostReplyFault = 2

// lostReplyChooser calls overtake just before the first bucket write, whose reply is then lost.
type lostReplyChooser struct {
	defaultChooser
	overtake func()
}

func (c *lostReplyChooser) chooseFault(count int, _ bool) int {
	if count != writeFaultCount || c.overtake == nil {
		return 0
	}
	c.overtake()
	c.overtake = nil
	return lostReplyFault
}

func TestUnansweredUnconditionalDeleteKeepsRacingPut(t *testing.T) {
	w := newWorld(settings{})
	w.bucket.ignoresDeleteConditions = true
	w.runSetup("list .", "PUT a")
	w.chooser = &lostReplyChooser{overtake: func() { w.runObjectOperation("PUT", "a", "a") }}
	w.runUntilIdle("remove a")
	requireConvergedObjects(t, w, "a.conflict=2")
}

func TestLateUnconditionalDeleteKeepsLaterPut(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		w := newWorld(settings{})
		w.bucket.ignoresDeleteConditions = true
		w.runSetup("list .", "PUT a")
		applyDelete := runWithLateWrite(t, w, "remove a")
		w.runObjectOperation("PUT", "a", "a")
		if isImported {
			w.runUntilIdle()
		}
		applyDelete()
		w.runUntilIdle()
		requireConvergedObjects(t, w, "a.conflict=2")
	}
}

func TestExportDoesNotOverrideDeleteAndLateWriteThatFollowItsCheck(t *testing.T) {
	w := newWorld(settings{})
	w.runSetup("list .")
	applyCreation := runWithLateWrite(t, w, "save a")
	w.chooser = &writeOvertaker{applyWrite: sync.OnceFunc(func() {
		w.runObjectOperation("DELETE", "a", "a")
		applyCreation()
	})}
	w.runUntilIdle("save a")
	require.Equal(t, "a.conflict=2", formatObjects(w.readBucket()))
}
