package fuse

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// mountPoint is a local directory with a file named "local", on which a test starts mounts of its own.
type mountPoint struct {
	*e2e.Fixture
	path string
}

func newMountPoint(t *testing.T) *mountPoint {
	e2e.SkipUnlessRoot(t)
	m := &mountPoint{e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1}), t.TempDir()}
	m.Hosts[0].MustWriteFile("doc", "content")
	require.NoError(t, os.WriteFile(filepath.Join(m.path, "local"), nil, 0o600))
	t.Cleanup(func() { require.NoError(t, devcluster.DetachMount(m.path)) })
	return m
}

func (m *mountPoint) startMount() *exec.Cmd {
	command := exec.Command(m.Cluster.Config.Binary, "mount", m.path, "--subdirectory", m.Directory,
		"--gateways", m.Cluster.Gateways[0].Address, "--tls-dir", m.Cluster.Hosts[0].TLSDirectory)
	command.Stderr = m.T.Output()
	require.NoError(m.T, command.Start())
	m.T.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return command
}

func (m *mountPoint) statDocument() error {
	_, err := os.Stat(filepath.Join(m.path, "doc"))
	return err
}

func (m *mountPoint) countMounts() int {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(m.path))
	require.NoError(m.T, err)
	return len(mounts)
}

// watchDocument calls stat until the result is called, which fails the test if the document was ever absent.
func (m *mountPoint) watchDocument() (stop func()) {
	var watcher errgroup.Group
	stopped := make(chan struct{})
	watcher.Go(func() error {
		for {
			select {
			case <-stopped:
				return nil
			default:
			}
			err := m.statDocument()
			if os.IsNotExist(err) {
				return err
			}
		}
	})
	return func() {
		close(stopped)
		require.NoError(m.T, watcher.Wait())
	}
}

func (m *mountPoint) stopMount(mount *exec.Cmd, signal syscall.Signal) {
	require.NoError(m.T, mount.Process.Signal(signal))
	err := mount.Wait()
	require.Equal(m.T, signal == syscall.SIGTERM, err == nil, err)
}

func TestRestartAfterACrashNeverUncoversTheMountPoint(t *testing.T) {
	m := newMountPoint(t)
	mount := m.startMount()
	m.WaitUntil(m.statDocument)
	stopWatching := m.watchDocument()
	for range 5 {
		m.stopMount(mount, syscall.SIGKILL)
		mount = m.startMount()
		m.WaitUntil(m.statDocument)
		require.LessOrEqual(t, m.countMounts(), 2)
	}
	stopWatching()
	m.stopMount(mount, syscall.SIGTERM)
	require.FileExists(t, filepath.Join(m.path, "local"))
}

func TestMountCoversItsMountPointBeforeItReachesAGateway(t *testing.T) {
	m := newMountPoint(t)
	m.Cluster.Gateways[0].Pause()
	m.startMount()
	require.Eventually(t, func() bool { return m.countMounts() == 1 }, e2e.ConditionTimeout, e2e.PollInterval)
	result := make(chan error, 1)
	go func() { result <- m.statDocument() }()
	m.Cluster.Gateways[0].Resume()
	require.NoError(t, <-result)
}

func TestGuardCoversTheMountPointBetweenMounts(t *testing.T) {
	m := newMountPoint(t)
	runGuard := func(arguments ...string) error {
		return exec.Command(m.Cluster.Config.Binary, slices.Concat([]string{"mount-guard", m.path}, arguments)...).Run()
	}
	require.NoError(t, runGuard())
	stopWatching := m.watchDocument()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGTERM, syscall.SIGKILL} {
		require.ErrorIs(t, os.WriteFile(filepath.Join(m.path, "save"), nil, 0o600), syscall.ENOTCONN)
		mount := m.startMount()
		m.WaitUntil(m.statDocument)
		require.Error(t, runGuard("--remove"))
		m.stopMount(mount, signal)
	}
	stopWatching()
	require.NoError(t, runGuard("--remove"))
	require.FileExists(t, filepath.Join(m.path, "local"))
}

func TestMountPointBehindASymlinkKeepsOneDeadMount(t *testing.T) {
	direct := newMountPoint(t)
	linked := &mountPoint{direct.Fixture, filepath.Join(t.TempDir(), "link")}
	require.NoError(t, os.Symlink(direct.path, linked.path))
	for range 3 {
		mount := linked.startMount()
		direct.WaitUntil(direct.statDocument)
		direct.stopMount(mount, syscall.SIGKILL)
	}
	mount := linked.startMount()
	direct.WaitUntil(direct.statDocument)
	require.Equal(t, 2, direct.countMounts())
	require.Error(t, linked.startMount().Wait(), "the directory has a live mount")
	direct.stopMount(mount, syscall.SIGKILL)
	require.NoError(t, exec.Command(direct.Cluster.Config.Binary, "mount-guard", "--remove", linked.path).Run())
	require.Zero(t, direct.countMounts())
}
