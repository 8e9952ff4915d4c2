package differential

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	callTimeout  = 2 * time.Minute
	pollInterval = 5 * time.Millisecond
)

// agentThread is the connection to one thread of testdata/agent.py.
type agentThread struct {
	connection net.Conn
	reader     *bufio.Reader
	// parent is the thread that has forked the process processID.
	parent    *agentThread
	processID int
}

// executeCall returns the result of o, or why there is none.
func (a *agentThread) executeCall(o operation, cellBytes int) string {
	_ = a.connection.SetDeadline(time.Now().Add(callTimeout))
	_ = json.NewEncoder(a.connection).Encode(struct { // The read fails too.
		operation
		CellBytes int
	}{o, cellBytes})
	line, err := a.reader.ReadString('\n')
	if err != nil {
		return fmt.Sprint("no result: ", err)
	}
	return strings.TrimSuffix(line, "\n")
}

// runner executes one program at a time, in descendants of its root process.
type runner struct {
	t        *testing.T
	listener *net.UnixListener
	root     *agentThread
	// awaitFence is the call "fence".
	awaitFence func()
}

func startRunner(t *testing.T) *runner {
	address := &net.UnixAddr{Net: "unix", Name: "@duplexfs-differential-" + rand.Text()}
	listener, err := net.ListenUnix(address.Net, address)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "python3", "testdata/agent.py", address.Name)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The context has killed it.
		listener.Close()
	})
	started := &runner{t: t, listener: listener}
	started.root = started.acceptThread(nil, 0)
	return started
}

func (r *runner) acceptThread(parent *agentThread, processID int) *agentThread {
	require.NoError(r.t, r.listener.SetDeadline(time.Now().Add(callTimeout)))
	connection, err := r.listener.Accept()
	require.NoError(r.t, err)
	return &agentThread{connection, bufio.NewReader(connection), parent, processID}
}

func (r *runner) forkProcess(parent *agentThread) *agentThread {
	processID, err := strconv.Atoi(parent.executeCall(operation{Call: "fork"}, 0))
	require.NoError(r.t, err)
	return r.acceptThread(parent, processID)
}

// endProcess returns once the kernel has closed the descriptors of a's process.
func (a *agentThread) endProcess(call string) string {
	a.executeCall(operation{Call: call}, 0)
	return a.parent.executeCall(operation{Call: "wait", NewID: a.processID}, 0)
}

// runSteps returns the results up to the first one that is not expected, or all if expected is nil. directories
// holds the working directory on each host. A result that may lag is polled for lagTimeout.
func (r *runner) runSteps(
	steps []step, expected []string, cellBytes int, directories []string, lagTimeout time.Duration,
) (results []string) {
	threads := map[int]*agentThread{}
	// The processes t0 and t1 have the negative ids of their hosts' observers beside them.
	for _, id := range []int{0, 1, ^0, ^1} {
		threads[id] = r.forkProcess(r.root)
		defer threads[id].endProcess("exit")
		require.Empty(r.t,
			threads[id].executeCall(operation{Call: "chdir", Path: directories[max(id, ^id)%len(directories)]}, 0))
	}
	defer func() {
		for _, thread := range threads {
			thread.connection.Close()
		}
	}()
	for index, next := range steps {
		// The kernel reports a last close after it has returned, and only that host can wait for the report.
		if index > 0 && steps[index-1].host != next.host {
			threads[^steps[index-1].host].executeCall(operation{Call: "await-releases"}, 0)
		}
		var result string
		switch thread := threads[next.Thread]; next.Call {
		case "fork":
			threads[next.NewID] = r.forkProcess(thread)
		case "thread":
			result = thread.executeCall(next.operation, 0)
			threads[next.NewID] = r.acceptThread(thread.parent, thread.processID)
		case "fence":
			r.awaitFence()
		case "exit", "kill":
			result = thread.endProcess(next.Call)
		default:
			result = thread.executeCall(next.operation, cellBytes)
			for start := time.Now(); next.isLagging(result) && time.Since(start) < lagTimeout; {
				time.Sleep(pollInterval)
				result = thread.executeCall(next.operation, cellBytes)
			}
		}
		results = append(results, result)
		if expected != nil && result != expected[index] || result == "EIO" && next.skipsEffectOnError() {
			break
		}
	}
	return results
}

// isLagging reports whether result lacks only appended cells that may arrive later.
func (s step) isLagging(result string) bool {
	if size, err := strconv.Atoi(result); err == nil {
		expectedSize, _ := strconv.Atoi(s.mount)
		return s.mayLag && size < expectedSize
	}
	return s.mayLag && result != s.mount && strings.HasPrefix(s.mount, result)
}
