package workload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// victimSuffix ends the client name of a process that is started to be killed.
const victimSuffix = "-victim"

// ErrKilled is the error of a write whose process was killed as planned.
var ErrKilled = errors.New("the writer was killed before its save")

// runKilledWriter kills a new process after it has rewritten the first half of a file.
func (w *Workload) runKilledWriter(g *clientGroup) {
	neighbor, other := g.files[0], g.files[1]
	defer neighbor.sleepUpTo(time.Second) // Starting a process costs more than any other step.
	target := newTarget(g.allocatePath(history.Race))
	target.size = 2 * neighbor.drawSize()
	initial := g.runMutation(1, chooseElement(neighbor.random, fileCreation, objectPut), target, func() {})
	if !g.waitUntilVisible(target, initial) {
		return
	}
	neighbor.lockUsers.RLock()
	defer neighbor.lockUsers.RUnlock()
	agent, err := w.startAgent(g.host, neighbor.name+victimSuffix)
	if err != nil {
		return // The host is down, which the other clients record.
	}
	defer context.AfterFunc(w.lifetime, agent.Stop)()

	target.size /= 2
	write, data := neighbor.startWrite(target, chooseElement(neighbor.random, history.Edit, history.Truncate, history.Map))
	write.Client += victimSuffix
	file, err := agent.Open(target.path, openFlags[write.Method])
	if err == nil && write.Method != history.Truncate && neighbor.random.IntN(2) == 0 {
		err = file.Lock(fileagent.Lock{Kind: chooseElement(neighbor.random, fileagent.LockKinds...)})
	}
	if err == nil && write.Method == history.Map {
		err = file.StoreMapped(data)
	} else if err == nil {
		err = file.WriteAll(data)
	}
	if write.Method != history.Truncate {
		data = slices.Concat(data, payload.Generate(initial.Value, initial.Size)[len(data):])
	}
	write.IsKilled, write.Content = true, payload.Decode(data)
	neighbor.recorder.RecordOperation(write, cmp.Or(agent.Kill(), err, ErrKilled))
	neighbor.readDocument(target)
	other.readDocument(target)
}
