package engine_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// runWithLateWrite runs program until both sides have converged. It returns a function that applies the first bucket
// write, which has timed out.
func runWithLateWrite(t *testing.T, w *world, program string) (applyWrite func()) {
	holder := &lateWriteHolder{bucket: w.bucket}
	w.chooser = holder
	w.runUntilIdle(parseProgram(program)...)
	w.chooser = defaultChooser{}
	require.Len(t, holder.writes, 1)
	return holder.writes[0]
}

// lateWriteHolder is a lateWriteChooser that takes the late write out of the schedule.
type lateWriteHolder struct {
	lateWriteChooser
	bucket *modelBucket
	writes []func()
}

func (h *lateWriteHolder) chooseFault(count int, isFrequent bool) int {
	h.writes, h.bucket.lateWrites = append(h.writes, h.bucket.lateWrites...), nil
	return h.lateWriteChooser.chooseFault(count, isFrequent)
}

func requireConvergedObjects(t *testing.T, w *world, expected string) {
	w.checkConvergence()
	require.NoError(t, w.violation)
	require.Equal(t, expected, formatObjects(w.readBucket()))
}

func TestExportDoesNotOverrideDeleteThatLateWriteHides(t *testing.T) {
	for change, expected := range map[operation]string{"chmod a": "", "save a": "a.conflict=2"} {
		w := newWorld(settings{})
		w.runSetup("list .")
		applyCreation := runWithLateWrite(t, w, "save a")
		w.runObjectOperation("DELETE", "a", "a")
		applyCreation()
		w.usersFirst = true
		w.runUntilIdle(change)
		requireConvergedObjects(t, w, expected)
	}
}

// writeOvertaker calls applyWrite just before the next bucket write.
type writeOvertaker struct {
	defaultChooser
	applyWrite func()
}

func (o *writeOvertaker) chooseFault(count int, _ bool) int {
	if count == writeFaultCount {
		o.applyWrite()
	}
	return 0
}

func TestExportDoesNotOverrideDeleteThatLateWriteHidesAfterItsCheck(t *testing.T) {
	w := newWorld(settings{})
	w.runSetup("list .")
	applyCreation := runWithLateWrite(t, w, "save a")
	w.runObjectOperation("DELETE", "a", "a")
	w.events = nil // The scan finds the delete, but only after the export.
	w.usersFirst, w.needsScan, w.chooser = true, true, &writeOvertaker{applyWrite: sync.OnceFunc(applyCreation)}
	w.runUntilIdle("save a")
	requireConvergedObjects(t, w, "a.conflict=2")
}

func TestLateWriteBelowLateDeleteIsNotRecovered(t *testing.T) {
	w := newWorld(settings{})
	w.runSetup("list .")
	applyCreation := runWithLateWrite(t, w, "save a")
	applyDelete := runWithLateWrite(t, w, "remove a")
	applyCreation()
	lateVersion := w.bucket.findVersion("a", "").Version.Version
	w.startActor("import", false, func() {
		_ = w.importKeys(background, []engine.KeyHints{{Key: "a", Hints: engine.Hints{IsForced: true}}})
	})
	for len(w.actors) > 0 {
		w.resumeActor(w.actors[0])
	}
	applyDelete()
	w.runUntilIdle(parseProgram("save a; save a; save a; save a; save a; save a")...)
	w.requeueHints("a", engine.Hints{Created: []model.VersionID{lateVersion}})
	w.runUntilIdle()
	requireConvergedObjects(t, w, "a=7")
}
