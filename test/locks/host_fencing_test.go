package locks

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
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// takeLock waits until host 1 holds the lock of name, and saves the document that it guards.
func takeLock(f *e2e.Fixture, name string) {
	f.Hosts[1].RunScript("flock " + name + ".lock sh -c 'printf successor > " + name + "'")
}

func TestExpiredHolderIsFencedOnAllMountsOfItsHost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	_, secondDirectory := f.AddSecondMount()
	holder, bystander, first := f.StartProcess(0), f.StartProcess(0), f.Cluster.Hosts[0]
	document := filepath.Join(secondDirectory, "doc")
	lock := holder.OpenFile("doc.lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, errors.Join(lock.Sync(), lock.Lock(e2e.ExclusiveFlock)))
	holder.MustWriteFile(document, "holder")
	unsaved := holder.StartWrite(document, os.O_WRONLY, "STALE")

	first.Pause()
	takeLock(f, "doc")
	bystander.MustWriteFile(filepath.Join(secondDirectory, "unrelated"), "bystander")
	result := make(chan error, 1)
	go func() { result <- holder.Unlink(document) }()
	first.Resume()
	require.ErrorIs(t, <-result, syscall.EIO)
	f.WaitUntil(func() error { return bystander.WriteFile("after", []byte("new lease")) })
	require.ErrorIs(t, unsaved.Close(), syscall.EIO)
	require.ErrorIs(t, holder.WriteFile(document, []byte("STALE")), syscall.EIO)
	f.Hosts[1].RequireContent("doc", "successor")
	_ = lock.Close()
	f.WaitUntil(func() error { return holder.WriteFile(document, []byte("closed")) })

	lock = holder.OpenFile("doc.lock", os.O_RDWR)
	require.NoError(t, lock.Lock(e2e.ExclusiveFlock))
	first.Kill()
	takeLock(f, "doc")
	require.ErrorIs(t, holder.WriteFile(document, []byte("STALE")), syscall.EIO)
	_ = lock.Close() // The first mount cannot answer.
	require.NoError(t, holder.OpenFile(document+".lock", os.O_RDWR).Lock(e2e.ExclusiveFlock))
	holder.MustWriteFile(document, "locked again")
}

func TestExpiredHoldersThatProcHidesAreFenced(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	scripts := map[string]string{
		"main-thread-exited": e2e.FormatPython(`
def update_document():
    fcntl.flock(os.open("main-thread-exited.lock", os.O_RDWR), fcntl.LOCK_EX)
    suspend()
    while open("/proc/self/stat").read().split()[2] != "Z":
        time.sleep(0.01)
    os._exit(subprocess.run(["cp", "stale", "main-thread-exited"]).returncode)
threading.Thread(target=update_document).start()
ctypes.CDLL(None).pthread_exit(None)`),
		"adopter-has-locked": `export job='exec 9< $name.lock; flock 9
				(bash -c "suspend; cp stale $name; echo \$? > $signals/status" 9>&- &)
				until [ -s $signals/status ]; do sleep 0.1; done; exit $(< $signals/status)'; ` + e2e.FormatPython(`
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
with open("stale") as file:
    fcntl.flock(file, fcntl.LOCK_SH)
sys.exit(subprocess.run(["bash", "-c", os.environ["job"]]).returncode)`),
	}
	f.Hosts[1].MustWriteFile("stale", "stale")
	suspended := map[string]*e2e.SuspendedScript{}
	for name, script := range scripts {
		f.Hosts[1].MustWriteFile(name+".lock", "base")
		suspended[name] = f.StartSuspendedScript("export name=" + name + "; " + script)
	}
	f.Cluster.Hosts[0].Pause()
	for name := range scripts {
		takeLock(f, name)
	}
	f.Cluster.Hosts[0].Resume()
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("after", []byte("new lease")) })
	for name, script := range suspended {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, script.FinishScript(), "Input/output error") })
		f.Hosts[1].RequireContent(name, "successor")
	}
}

func TestRestartedMountFencesHolderOfBindMountAfterLazyUnmount(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	mount, directory := f.Cluster.Hosts[0], f.Hosts[0].Directory
	f.Hosts[0].MustWriteFile("doc", "base")

	// An earlier mount of the directory ends after its successor has started.
	earlier, err := f.Cluster.AddHost(t.Context(), "--tls-dir", mount.TLSDirectory)
	require.NoError(t, err)
	mount.Stop()
	earlier.Stop()
	earlier.Args[slices.Index(earlier.Args, earlier.MountPath)], earlier.MountPath = mount.MountPath, mount.MountPath
	require.NoError(t, earlier.Restart(t.Context()))
	user := f.StartProcess(0)
	require.NoError(t, mount.Restart(t.Context())) // This detaches earlier, which user keeps busy.
	bystander := f.StartProcess(0)
	user.Stop()
	f.WaitUntil(func() error {
		if earlier.IsRunning() {
			return errors.New("the detached mount is running")
		}
		return nil
	})

	bound := t.TempDir()
	require.NoError(t, unix.Mount(directory, bound, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(bound, unix.MNT_DETACH)) })
	holders := map[string]*e2e.Process{
		directory + "/direct.lock": f.StartProcess(0), bound + "/bound.lock": f.StartProcess(0),
	}
	for path, holder := range holders {
		require.NoError(t, holder.OpenFile(path, os.O_RDWR|os.O_CREATE).Lock(e2e.ExclusiveFlock))
	}
	require.NoError(t, mount.Restart(t.Context()))
	for path, holder := range holders {
		require.ErrorIs(t, holder.WriteFile(directory+"/doc", []byte("stale")), syscall.EIO, path)
	}
	bystander.MustWriteFile(directory+"/doc", "bystander")
}

func TestMountInOtherPIDNamespaceRefusesUnidentifiedCallers(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.Hosts[0].MustWriteFile("doc", "base")
	mount, directory := f.Cluster.Hosts[0], t.TempDir()
	arguments := slices.Concat([]string{
		"--pid", "--fork", "--kill-child", f.Cluster.Config.Binary,
	}, mount.Args, []string{"--debug-listen="})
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
		f.WaitUntil(func() error {
			if log := readLog(); !strings.Contains(log, expected) {
				return fmt.Errorf("the log is %q, expected %q in it", log, expected)
			}
			return nil
		})
	}

	command, readLog := startMount("--mount-proc")
	waitForLog(readLog, "mounted")
	document := fmt.Sprintf("/proc/%d/root%s/%s/doc", command.Process.Pid, directory, f.Directory)
	require.ErrorIs(t, f.Hosts[0].WriteFile(document, []byte("changed")), syscall.EPERM)
	require.ErrorIs(t, f.Hosts[0].Unlink(document), syscall.EPERM)
	waitForLog(readLog, "outside the mount's PID namespace")
	require.NoError(t, command.Process.Kill())
	f.Hosts[0].RequireContent("doc", "base")

	_, readLog = startMount()
	waitForLog(readLog, "/proc belongs to another PID namespace")
}
