package devcluster_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

// startDevCommand returns once `duplexfs dev` has printed that the cluster serves.
func startDevCommand(t *testing.T, directory string) (*exec.Cmd, *devcluster.Info) {
	command := exec.Command(devclustertest.BuildBinary(t), "dev", "--dir", directory, "--gateways", "1", "--stores", "1",
		"--hosts", "1", "--json")
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	info, err := devcluster.ReadInfo(filepath.Join(directory, devcluster.InfoFile))
	require.NoError(t, err)
	return command, info
}

func hasExited(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || strings.Contains(string(stat), ") Z ")
}

func waitUntilStopped(t *testing.T, info *devcluster.Info) {
	require.Eventually(t, func() bool {
		return hasExited(info.Gateways[0].PID) && hasExited(info.Stores[0].PID) && hasExited(info.Mounts[0].PID)
	}, 2*time.Minute, 20*time.Millisecond)
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(info.Mounts[0].Path))
	require.NoError(t, err)
	require.Empty(t, mounts)
}

func TestDevKeepsDataAndLeavesNothingRunning(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "with space")
	command, info := startDevCommand(t, directory)
	path := filepath.Join(info.Mounts[0].Path, "claim.txt")
	require.NoError(t, os.WriteFile(path, []byte("saved"), 0o644))
	_, err := devcluster.Start(t.Context(), devcluster.Config{Directory: directory})
	require.ErrorContains(t, err, "another cluster is running")
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.NoError(t, command.Wait())
	waitUntilStopped(t, info)
	require.NoFileExists(t, filepath.Join(directory, devcluster.InfoFile))

	_, err = devcluster.Start(t.Context(), devcluster.Config{Directory: directory, Gateways: 5})
	require.ErrorContains(t, err, "was created with 1 gateways")

	command, info = startDevCommand(t, directory)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "saved", string(content))
	require.NoError(t, command.Process.Kill())
	waitUntilStopped(t, info)
}

func TestStartReportsWhyProcessExited(t *testing.T) {
	_, err := devcluster.Start(t.Context(), devcluster.Config{
		Directory: t.TempDir(), Binary: devclustertest.BuildBinary(t), StoreArgs: []string{"--no-such-flag"},
	})
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
}
