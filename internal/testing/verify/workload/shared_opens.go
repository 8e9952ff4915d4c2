package workload

import (
	"fmt"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// addSharedOpensHost adds the clients of Config.SharedOpensMount. Any unlock there saves every open file, and readers
// see unsaved writes. So only locked records, which take one write call, and appends run beside each other. Each other
// step has the mount to itself, though the records' descriptors stay open.
func (w *Workload) addSharedOpensHost() {
	host := len(w.config.Mounts)
	w.addProbe(host)
	for index := range 2 {
		for _, loop := range []struct {
			name    string
			runStep func(*fileClient)
		}{{"ranges", runRangesStep}, {"indexed", newIndexedStep()}, {"append", w.runAppendStep}} {
			w.addFileLoop(host, fmt.Sprint(loop.name, "-", index), func(c *fileClient) {
				w.sharedOpensUsers.RLock()
				defer w.sharedOpensUsers.RUnlock()
				loop.runStep(c)
			})
		}
	}
	// An unused descriptor keeps the shared inode of its file, which the opens of the other client must refresh or leave.
	holder := w.startFileClient(host, "holder")
	var heldFiles [8]*fileagent.File
	w.addFileLoop(host, "exclusive", func(c *fileClient) {
		defer c.sleepUpTo(4 * w.config.ThinkTime)
		defer w.reserveHost(host)()
		index := c.random.IntN(len(heldFiles))
		if heldFiles[index] != nil {
			_ = heldFiles[index].Close()
		}
		_ = holder.agent.AttachMount() // The other clients record a failure of the mount.
		heldFiles[index], _ = holder.agent.Open(w.drawReadTarget(c.random).path, openFlags[history.Edit])
		chooseElement(c.random, runLockedStep, runLockedMapStep, runRegisterStep, runSharedFileStep,
			func(c *fileClient) { c.readDocument(w.drawReadTarget(c.random)) },
			func(c *fileClient) { _ = w.probeDatabase(c) })(c)
	})
}

func (w *Workload) hasSharedOpens(host int) bool { return host == len(w.config.Mounts) }

// reserveHost keeps the other clients of a host with shared opens from starting a step, until release is called.
func (w *Workload) reserveHost(host int) (release func()) {
	if !w.hasSharedOpens(host) {
		return func() {}
	}
	w.sharedOpensUsers.Lock()
	return w.sharedOpensUsers.Unlock
}
