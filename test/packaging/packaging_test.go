// Package packaging checks the Debian package and its static binary.
package packaging

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const nobodyID = 65534

func runCommand(t *testing.T, command *exec.Cmd) string {
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return string(output)
}

func TestPackagedBinaryRunsOutsideTheCheckoutAsAnOrdinaryUser(t *testing.T) {
	directory, err := os.MkdirTemp("", "duplexfs-package-") // other users cannot enter t.TempDir
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	require.NoError(t, os.Chmod(directory, 0o777))
	runCommand(t, exec.Command("../../deploy/build-package", directory))
	packages, err := filepath.Glob(filepath.Join(directory, "*.deb"))
	require.NoError(t, err)
	require.Len(t, packages, 1)
	root := filepath.Join(directory, "root")
	runCommand(t, exec.Command("dpkg-deb", "--extract", packages[0], root))
	for _, path := range []string{
		"usr/sbin/mount.duplexfs", "usr/lib/systemd/system/duplexfs-gateway.service",
		"usr/share/bash-completion/completions/duplexfs",
		"usr/share/doc/duplexfs/deploy/prometheus/alerts.yml", "etc/logrotate.d/duplexfs",
	} {
		info, err := os.Stat(filepath.Join(root, path))
		require.NoError(t, err)
		require.NotZero(t, info.Size(), path)
	}
	binary := filepath.Join(root, "usr/bin/duplexfs")
	executable, err := elf.Open(binary)
	require.NoError(t, err)
	defer executable.Close()
	require.Nil(t, executable.Section(".interp"), "the binary is linked dynamically")

	newUserCommand := func(arguments ...string) *exec.Cmd {
		command := exec.Command(binary, arguments...)
		command.Dir, command.Env = directory, []string{"PATH=/usr/bin:/bin", "HOME=" + directory}
		if os.Geteuid() == 0 {
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
		}
		return command
	}
	// No mounts: containers often give /dev/fuse to root only.
	dev := newUserCommand("dev", "--dir", "cluster", "--gateways", "1", "--stores", "1", "--hosts", "0")
	dev.Stderr = t.Output()
	require.NoError(t, dev.Start())
	defer func() {
		require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
		require.NoError(t, dev.Wait())
	}()
	infoPath := filepath.Join(directory, "cluster", devcluster.InfoFile)
	require.Eventually(t, func() bool {
		_, err := os.Stat(infoPath)
		return err == nil
	}, 3*time.Minute, 50*time.Millisecond)
	require.Contains(t, runCommand(t, newUserCommand("node", "wait", "--cluster", infoPath, "--timeout", "3m")),
		"shards are healthy")
}
