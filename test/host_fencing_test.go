package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// addSecondMount mounts the bucket again with the certificate of host 0, and returns the test's directory there.
func (f *fixture) addSecondMount() (mount *devcluster.Process, directory string) {
	mount, err := f.cluster.AddHost(f.t.Context(), "--tls-dir", f.cluster.Hosts[0].TLSDirectory)
	require.NoError(f.t, err)
	return mount, f.startProcessOnMount(mount.MountPath).directory
}

// takeLock waits until host 1 holds the lock of name, and saves the document that it guards.
func (f *fixture) takeLock(name string) {
	f.hosts[1].runScript("flock " + name + ".lock sh -c 'printf successor > " + name + "'")
}

func TestExpiredHolderIsFencedOnAllMountsOfItsHost(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	_, secondDirectory := f.addSecondMount()
	holder, bystander, first := f.startProcess(0), f.startProcess(0), f.cluster.Hosts[0]
	document := filepath.Join(secondDirectory, "doc")
	lock := holder.openFile("doc.lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, errors.Join(lock.Sync(), lock.Lock(exclusiveFlock)))
	holder.writeFile(document, "holder")
	unsaved := holder.startWrite(document, os.O_WRONLY, "STALE")

	first.Pause()
	f.takeLock("doc")
	bystander.writeFile(filepath.Join(secondDirectory, "unrelated"), "bystander")
	result := make(chan error, 1)
	go func() { result <- holder.Unlink(document) }()
	first.Resume()
	require.ErrorIs(t, <-result, syscall.EIO)
	f.waitUntil(func() error { return bystander.WriteFile("after", []byte("new lease")) })
	require.ErrorIs(t, unsaved.Close(), syscall.EIO)
	require.ErrorIs(t, holder.WriteFile(document, []byte("STALE")), syscall.EIO)
	f.hosts[1].requireContent("doc", "successor")
	_ = lock.Close()
	f.waitUntil(func() error { return holder.WriteFile(document, []byte("closed")) })

	lock = holder.openFile("doc.lock", os.O_RDWR)
	require.NoError(t, lock.Lock(exclusiveFlock))
	first.Kill()
	f.takeLock("doc")
	require.ErrorIs(t, holder.WriteFile(document, []byte("STALE")), syscall.EIO)
	_ = lock.Close() // The first mount cannot answer.
	require.NoError(t, holder.openFile(document+".lock", os.O_RDWR).Lock(exclusiveFlock))
	holder.writeFile(document, "locked again")
}

func TestExpiredHoldersThatProcHidesAreFenced(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	scripts := map[string]string{
		"main-thread-exited": formatPython(`
def update_document():
    fcntl.flock(os.open("main-thread-exited.lock", os.O_RDWR), fcntl.LOCK_EX)
    suspend()
    while open("/proc/self/stat").read().split()[2] != "Z":
        time.sleep(0.01)
    os._exit(subprocess.run(["cp", "stale", "main-thread-exited"]).returncode)
threading.Thread(target=update_document).start()
ctypes.CDLL(None).pthread_exit(None)`),
		"adopter-has-locked": `export job='exec 9< $name.lock; flock 9; (bash -c "suspend; cp stale $name; echo \$? > $signals/status" 9>&- &)
				until [ -s $signals/status ]; do sleep 0.1; done; exit $(< $signals/status)'; ` + formatPython(`
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
with open("stale") as file:
    fcntl.flock(file, fcntl.LOCK_SH)
sys.exit(subprocess.run(["bash", "-c", os.environ["job"]]).returncode)`),
	}
	f.hosts[1].writeFile("stale", "stale")
	suspended := map[string]*suspendedScript{}
	for name, script := range scripts {
		f.hosts[1].writeFile(name+".lock", "base")
		suspended[name] = f.startSuspendedScript("export name=" + name + "; " + script)
	}
	f.cluster.Hosts[0].Pause()
	for name := range scripts {
		f.takeLock(name)
	}
	f.cluster.Hosts[0].Resume()
	f.waitUntil(func() error { return f.hosts[0].WriteFile("after", []byte("new lease")) })
	for name, script := range suspended {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, script.finishScript(), "Input/output error") })
		f.hosts[1].requireContent(name, "successor")
	}
}

func TestRestartedMountFencesHolderOfBindMountAfterLazyUnmount(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	mount, directory := f.cluster.Hosts[0], f.hosts[0].directory
	f.hosts[0].writeFile("doc", "base")

	// An earlier mount of the directory ends after its successor has started.
	earlier, err := f.cluster.AddHost(t.Context(), "--tls-dir", mount.TLSDirectory)
	require.NoError(t, err)
	mount.Stop()
	earlier.Stop()
	earlier.Args[slices.Index(earlier.Args, earlier.MountPath)], earlier.MountPath = mount.MountPath, mount.MountPath
	require.NoError(t, earlier.Restart(t.Context()))
	user := f.startProcess(0)
	require.NoError(t, mount.Restart(t.Context())) // This detaches earlier, which user keeps busy.
	bystander := f.startProcess(0)
	user.Stop()
	f.waitUntil(func() error {
		if earlier.IsRunning() {
			return errors.New("the detached mount is running")
		}
		return nil
	})

	bound := t.TempDir()
	require.NoError(t, unix.Mount(directory, bound, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(bound, unix.MNT_DETACH)) })
	holders := map[string]*process{directory + "/direct.lock": f.startProcess(0), bound + "/bound.lock": f.startProcess(0)}
	for path, holder := range holders {
		require.NoError(t, holder.openFile(path, os.O_RDWR|os.O_CREATE).Lock(exclusiveFlock))
	}
	require.NoError(t, mount.Restart(t.Context()))
	for path, holder := range holders {
		require.ErrorIs(t, holder.WriteFile(directory+"/doc", []byte("stale")), syscall.EIO, path)
	}
	bystander.writeFile(directory+"/doc", "bystander")
}

func TestMountInOtherPIDNamespaceRefusesUnidentifiedCallers(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.hosts[0].writeFile("doc", "base")
	mount, directory := f.cluster.Hosts[0], t.TempDir()
	arguments := slices.Concat([]string{"--pid", "--fork", "--kill-child", f.cluster.Config.Binary}, mount.Args, []string{"--debug-listen="})
	arguments[slices.Index(arguments, mount.MountPath)] = directory
	startMount := func(options ...string) (command *exec.Cmd, readLog func() string) {
		logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		command = exec.CommandContext(t.Context(), "unshare", append(options, arguments...)...)
		command.Env, command.Stderr = append(os.Environ(), "DUPLEXFS_CONFIG="+os.DevNull), logFile
		require.NoError(t, errors.Join(command.Start(), logFile.Close()))
		t.Cleanup(func() { _, _ = command.Wait(), devcluster.DetachMount(directory) })
		return command, func() string {
			content, _ := os.ReadFile(logFile.Name())
			return string(content)
		}
	}
	waitForLog := func(readLog func() string, expected string) {
		f.waitUntil(func() error {
			if log := readLog(); !strings.Contains(log, expected) {
				return fmt.Errorf("the log is %q, expected %q in it", log, expected)
			}
			return nil
		})
	}

	command, readLog := startMount("--mount-proc")
	waitForLog(readLog, "mounted")
	document := fmt.Sprintf("/proc/%d/root%s/%s/doc", command.Process.Pid, directory, f.directory)
	require.ErrorIs(t, f.hosts[0].WriteFile(document, []byte("changed")), syscall.EPERM)
	require.ErrorIs(t, f.hosts[0].Unlink(document), syscall.EPERM)
	waitForLog(readLog, "outside the mount's PID namespace")
	require.NoError(t, command.Process.Kill())
	f.hosts[0].requireContent("doc", "base")

	_, readLog = startMount()
	waitForLog(readLog, "/proc belongs to another PID namespace")
}
