package workload

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// idleHandles runs scenarios whose handle is opened before the load and used after it. Meanwhile the
// gateways may reclaim whatever they recorded about the file.
type idleHandles struct {
	// Each scenario calls waitForUse once its handle is open.
	scenarios   []func(waitForUse func())
	running     sync.WaitGroup
	idleTime    context.Context
	endIdleTime context.CancelFunc
}

func (w *Workload) addIdleHandles(host int, name string) {
	for _, runScenario := range []func(*clientGroup, func()){
		func(g *clientGroup, waitForUse func()) { g.lockAfterRename(unix.O_RDONLY, waitForUse) },
		func(g *clientGroup, waitForUse func()) { g.lockAfterRename(unix.O_RDWR, waitForUse) },
		(*clientGroup).saveAfterChange,
	} {
		group := w.startGroup(host, name)
		w.idle.scenarios = append(w.idle.scenarios, func(waitForUse func()) { runScenario(group, waitForUse) })
	}
}

func (h *idleHandles) openHandles() {
	var opening sync.WaitGroup
	for _, runScenario := range h.scenarios {
		opening.Add(1)
		h.running.Go(func() {
			reportOpen := sync.OnceFunc(opening.Done)
			defer reportOpen()
			runScenario(func() {
				reportOpen()
				<-h.idleTime.Done()
			})
		})
	}
	opening.Wait()
}

// UseIdleHandles locks or saves through each handle that Start opened, and closes it.
func (w *Workload) UseIdleHandles() {
	w.idle.endIdleTime()
	w.idle.running.Wait()
}

// lockAfterRename lets another host rename an open file. The old handle then competes for the lock
// with one that was opened under the new name.
func (g *clientGroup) lockAfterRename(flags int, waitForUse func()) {
	holder, other := g.files[0], g.files[1]
	document := newLockedFile(g.allocatePath(history.Locked), fileagent.Flock)
	if !isSuccessful(other.writeDocument(document.target, history.Create, func() {})) {
		return
	}
	var handles [2]*fileagent.File
	oldPath := g.allocatePath(history.Locked)
	other.renamePath(document.path, oldPath)
	for index := range handles {
		var err error
		if handles[index], err = holder.agent.Open(oldPath, flags); err != nil {
			holder.finishOperation(holder.startOperation(history.Lock, document.target), err)
			return
		}
	}
	other.renamePath(oldPath, document.path)
	waitForUse()
	_ = other.agent.AttachMount() // The host may have been remounted. The open below records a failure.
	viaOldHandle := document
	viaOldHandle.isReadOnly, viaOldHandle.lock.IsNonBlocking = flags == unix.O_RDONLY, true
	other.runCriticalSection(document, sync.OnceFunc(func() { holder.lockAndClose(handles[0], viaOldHandle, func() {}) }))
	viaOldHandle.lock.IsNonBlocking = false
	holder.lockAndClose(handles[1], viaOldHandle, func() {})
}

// saveAfterChange keeps unsaved data while another client replaces or deletes the file.
func (g *clientGroup) saveAfterChange(waitForUse func()) {
	target := newTarget(g.allocatePath(history.Race))
	target.size = chooseElement(g.files[0].random, 1000, 400<<10, 5<<20)
	g.runMutation(1, fileCreation, target, func() {})
	g.files[0].writeDocument(target, history.Edit, func() {
		g.runMutation(1, chooseElement(g.files[1].random, mutationKinds...), newTarget(target.path), func() {})
		waitForUse()
	})
}
