package workload

import (
	"sync"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// idleScenario opens a handle before the load, and uses it after the load and an idle time, in which
// the gateways may reclaim whatever they recorded about the file. It runs in three stages.
type idleScenario struct {
	run func(waitForNextStage func())
	// stageEnds is closed at the end of the scenario.
	stageStarts, stageEnds chan struct{}
}

func (w *Workload) addIdleHandles(host int, name string) {
	for _, runScenario := range []func(*clientGroup, func()){
		func(g *clientGroup, waitForNextStage func()) { g.lockAfterRename(unix.O_RDONLY, waitForNextStage) },
		func(g *clientGroup, waitForNextStage func()) { g.lockAfterRename(unix.O_RDWR, waitForNextStage) },
		(*clientGroup).saveAfterChange,
	} {
		group := w.startGroup(host, name)
		group.files[0].hasOldHandles, group.files[1].hasOldHandles = true, true
		run := func(waitForNextStage func()) { runScenario(group, waitForNextStage) }
		w.idleScenarios = append(w.idleScenarios, idleScenario{run, make(chan struct{}), make(chan struct{})})
	}
}

// openIdleHandles runs the first stage of each scenario.
func (w *Workload) openIdleHandles() {
	for _, scenario := range w.idleScenarios {
		go func() {
			defer close(scenario.stageEnds)
			scenario.run(func() {
				select {
				case scenario.stageEnds <- struct{}{}:
				case <-w.lifetime.Done():
				}
				select {
				case <-scenario.stageStarts:
				case <-w.lifetime.Done():
				}
			})
		}()
		<-scenario.stageEnds
	}
}

// UseIdleHandles renames some files whose handles Start opened, calls wait, and then locks or saves
// through each handle and closes it.
func (w *Workload) UseIdleHandles(wait func()) {
	w.runIdleStage()
	wait()
	w.runIdleStage()
}

func (w *Workload) runIdleStage() {
	for _, scenario := range w.idleScenarios {
		select {
		case scenario.stageStarts <- struct{}{}:
			<-scenario.stageEnds
		case <-scenario.stageEnds:
		}
	}
}

// lockAfterRename lets another host rename an open file. The old handle then competes for the lock
// with one that was opened under the new name.
func (g *clientGroup) lockAfterRename(flags int, waitForNextStage func()) {
	holder, other := g.files[0], g.files[1]
	document := newLockedFile(g.allocatePath(history.Locked), fileagent.Flock)
	if !isSuccessful(other.writeDocument(document.target, history.Create, func() {})) {
		return
	}
	var handles [2]*fileagent.File
	for index := range handles {
		if handles[index] = holder.openOrRecordFailure(history.Lock, document.target, document.path,
			flags); handles[index] == nil {
			return
		}
	}
	// A comparison of both sides, which follows the load, shows the first new name to every host.
	for range 2 {
		_ = other.agent.AttachMount() // The host may have been remounted. The rename records a failure.
		newPath := g.allocatePath(history.Locked)
		if !isSuccessful(other.renamePath(document.path, newPath)) {
			return
		}
		document.path, document.lockPath = newPath, newPath
		other.runCriticalSection(document, func() {})
		waitForNextStage()
	}
	viaOldHandle := document
	viaOldHandle.isReadOnly, viaOldHandle.lock.IsNonBlocking = flags == unix.O_RDONLY, true
	other.runCriticalSection(document, sync.OnceFunc(func() { holder.lockAndClose(handles[0], viaOldHandle, func() {}) }))
	viaOldHandle.lock.IsNonBlocking = false
	holder.lockAndClose(handles[1], viaOldHandle, func() {})
}

// saveAfterChange keeps unsaved data while another client replaces or deletes the file.
func (g *clientGroup) saveAfterChange(waitForNextStage func()) {
	target := newTarget(g.allocatePath(history.Race))
	target.size = chooseElement(g.files[0].random, 1000, 400<<10, 5<<20)
	g.runMutation(1, fileCreation, target, func() {})
	g.files[0].writeDocument(target, history.Edit, func() {
		g.runMutation(1, chooseElement(g.files[1].random, mutationKinds...), newTarget(target.path), func() {})
		waitForNextStage()
		waitForNextStage()
	})
}
