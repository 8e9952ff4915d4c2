package fuse

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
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

// Each fstat of a reopened descriptor makes the mount close a duplicate of it, and so wait for its own reply.
func TestMountThatIsKilledWhileItWaitsForItselfFailsItsCallers(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	host, result := f.Cluster.Hosts[0], make(chan error, 1)
	go func() {
		_, err := f.TryPython(fmt.Sprintf(`
import contextlib, glob, signal
mount_id = %d

def describe_until_error(descriptor):
    with contextlib.suppress(OSError):
        while True:
            os.fstat(descriptor)

def wait_for_stop():
    while True:
        with contextlib.suppress(OSError):  # A thread can end.
            states = {read_file(path).split()[2] for path in glob.glob(f"/proc/{mount_id}/task/*/stat")}
            if states <= {b"T", b"D"}:
                return states

write_file(local + "doc", b"old")
older = os.open(local + "doc", os.O_RDONLY)
write_file(local + "doc", b"newer")
newer = os.open(f"/proc/self/fd/{older}", os.O_RDONLY)
callers = [start_process(describe_until_error, newer) for _ in range(4)]
while True:
    time.sleep(0.01)
    os.kill(mount_id, signal.SIGSTOP)
    if b"D" in wait_for_stop():
        break
    os.kill(mount_id, signal.SIGCONT)
os.kill(mount_id, signal.SIGKILL)
join_processes(callers)`, host.PID()))
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(e2e.ConditionTimeout):
		_ = syscall.Unmount(host.MountPath, syscall.MNT_FORCE) // It aborts the connection even if it fails with EBUSY.
		t.Fatalf("the calls have outlasted their killed mount: %v", <-result)
	}
}

// cloneWatchdog returns a command with the arguments, abort file and futex of the watchdog of the process mountID.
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
				command.Stdout = reopenDescriptor(f, candidate.PID, 1, os.O_WRONLY)
				command.ExtraFiles = []*os.File{reopenDescriptor(f, candidate.PID, 3, os.O_RDWR)}
				return nil
			}
		}
		return fmt.Errorf("process %d has no watchdog", mountID)
	})
	return command
}

func reopenDescriptor(f *e2e.Fixture, processID, descriptor, flags int) *os.File {
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", processID, descriptor), flags, 0)
	require.NoError(f.T, err)
	f.T.Cleanup(func() { file.Close() })
	return file
}

// After a slow exit, the watchdog can act when another mount has the directory, and usually also the connection number.
func TestLateWatchdogAbortsNoLaterMount(t *testing.T) {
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

	require.NoError(t, watchdog.Run()) // The futex shows the exit of the first mount.

	require.NoError(t, file.Close())
	writer.RequireContent("doc", "body")
}
