package process

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// startShell returns a shell, and a function that runs a command in it and returns the process whose id that prints.
func startShell(t *testing.T) (shell Thread, runCommand func(string) Thread) {
	command := exec.Command("bash")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
	return Thread(command.Process.Pid), func(line string) (printed Thread) {
		_, err := fmt.Fprintln(input, line)
		require.NoError(t, err)
		_, err = fmt.Fscanln(output, &printed)
		require.NoError(t, err)
		t.Cleanup(func() { _ = unix.Kill(int(printed), unix.SIGKILL) })
		return printed
	}
}

func TestOrphanOfSubreaperMayDescendFromMarkedProcess(t *testing.T) {
	require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	t.Cleanup(func() { require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)) })
	time.Sleep(2 * clockTick) // so that the ancestors of this process are older than the open
	family := Family{OpenTime: clock.Now()}
	holder, runInHolder := startShell(t)
	holder.MarkTree()
	for _, program := range []string{"sleep 600", "setsid sleep 600"} {
		orphan := runInHolder("echo $(" + program + " >/dev/null & echo $!)")
		require.False(t, orphan.IsDescendantOf(holder), program)
		require.True(t, family.traceLineage(orphan).mayInclude(holder), program)
		require.True(t, orphan.hasMarkerOf(holder), program)
	}

	sibling, runInSibling := startShell(t)
	child := runInSibling("sleep 600 >/dev/null & echo $!")
	require.False(t, family.traceLineage(child).mayInclude(holder))
	sibling.MarkTree()
	require.Equal(t, sibling, child.getMarker().root)
	require.False(t, child.hasMarkerOf(holder))
	require.False(t, family.traceLineage(child).mayInclude(holder))
}
