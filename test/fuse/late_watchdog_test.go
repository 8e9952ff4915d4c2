package fuse

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// cloneWatchdog returns a command with the arguments and the abort file of the watchdog of the process mountID.
func cloneWatchdog(f *e2e.Fixture, mountID int) *exec.Cmd {
	var command *exec.Cmd
	f.WaitUntil(func() error {
		processes, err := procfs.AllProcs()
		require.NoError(f.T, err)
		for _, candidate := range processes {
			if stat, err := candidate.Stat(); err != nil || stat.PPID != mountID {
				continue
			}
			if arguments, _ := candidate.CmdLine(); len(arguments) > 1 && arguments[1] == "--abort-killed-mount" {
				command = exec.CommandContext(f.T.Context(), f.Cluster.Config.Binary, arguments[1:]...)
				command.Stdout = duplicateOutput(f, candidate.PID)
				return nil
			}
		}
		return fmt.Errorf("process %d has no watchdog", mountID)
	})
	return command
}

func duplicateOutput(f *e2e.Fixture, processID int) *os.File {
	output, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/1", processID), os.O_WRONLY, 0)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { output.Close() })
	return output
}

// After a slow exit, the watchdog can act when another mount has the directory, and usually also the connection number.
func TestLateWatchdogAbortsNoLaterMount(t *testing.T) {
	const deathSignal = syscall.Signal(60)
	f := e2e.StartSmallCluster(t)
	mount := f.Cluster.Hosts[0]
	watchdog := cloneWatchdog(f, mount.PID())
	_, err := watchdog.StdinPipe() // It stays open, as in a mount that has not exited.
	require.NoError(t, err)
	f.Hosts[0].Stop()
	mount.Stop()
	require.NoError(t, mount.Restart(t.Context()))
	writer := f.StartProcess(0)
	file := writer.StartWrite("doc", os.O_WRONLY|os.O_CREATE, "body")

	require.NoError(t, watchdog.Start())
	f.WaitUntil(func() error { // Before the Go runtime has its handlers, the signal would end the process.
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", watchdog.Process.Pid))
		_, mask, _ := strings.Cut(string(status), "SigCgt:")
		var caught uint64
		if _, _ = fmt.Sscanf(mask, "%x", &caught); caught&(1<<(deathSignal-1)) == 0 {
			return fmt.Errorf("the watchdog catches the signals %#x", caught)
		}
		return nil
	})
	go func() { // ends with the watchdog
		for watchdog.Process.Signal(deathSignal) == nil {
			time.Sleep(e2e.PollInterval)
		}
	}()
	require.NoError(t, watchdog.Wait())

	require.NoError(t, file.Close())
	writer.RequireContent("doc", "body")
}
