package workload

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

const contendedBurstLength = 6

var contendedFile = newLockedFile("locked/contended.dat", fileagent.Flock)

// runContendedStep edits one file without any delay, so that its lock nearly always has a queue of
// hosts. Reads without the lock follow some of the saves at once.
func runContendedStep(c *fileClient) {
	document := contendedFile
	document.size = 4096
	for range contendedBurstLength {
		document.lock.IsShared = c.random.IntN(30) == 0
		if c.runCriticalSection(document, func() {}); c.random.IntN(3) == 0 {
			c.readDocument(document.target)
		}
	}
}

// runKilledLocker kills a new process while it waits for the contended lock, or holds it.
func (w *Workload) runKilledLocker(host int, neighbor *fileClient) {
	defer neighbor.sleepUpTo(2 * time.Second) // Starting a process costs more than any other step.
	neighbor.lockUsers.RLock()
	defer neighbor.lockUsers.RUnlock()
	agent, err := w.startAgent(host, neighbor.name+victimSuffix)
	if err != nil {
		return // The host is down, which the other clients record.
	}
	defer context.AfterFunc(w.lifetime, agent.Stop)()
	// The process changes nothing. A lock that it leaves behind blocks the other clients and the service probe.
	if file, err := agent.Open(contendedFile.path, unix.O_RDWR); err == nil {
		go func() { _ = file.Lock(contendedFile.lock) }()
		neighbor.sleepUpTo(10 * time.Millisecond)
	}
	_ = agent.Kill()
}
