package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// WaitForCollection waits until the first gateway has no chunk of size bytes.
func (f *Fixture) WaitForCollection(size int) {
	pattern := filepath.Join(f.Cluster.Gateways[0].DataDirectory, "chunks-v1", "*", fmt.Sprint("*-", size))
	isCollected := func() bool {
		paths, _ := filepath.Glob(pattern)
		return len(paths) == 0
	}
	require.Eventually(f.T, isCollected, chunkref.GracePeriod+2*ConditionTimeout, PollInterval)
}

// AddSecondMount mounts the bucket again with the certificate of host 0, and returns the test's directory there.
func (f *Fixture) AddSecondMount() (mount *devcluster.Process, directory string) {
	mount, err := f.Cluster.AddHost(f.T.Context(), "--tls-dir", f.Cluster.Hosts[0].TLSDirectory)
	require.NoError(f.T, err)
	return mount, f.StartProcessOnMount(mount.MountPath).Directory
}

// WatchLease returns a function that waits until the current lease of host 0 has expired.
func (f *Fixture) WatchLease() (waitForExpiry func()) {
	creator := f.StartProcess(0)
	creator.OpenFile("never-saved", ExclusiveCreateFlags)
	return func() {
		f.WaitUntil(func() error {
			if _, err := f.Hosts[1].Stat("never-saved"); !errors.Is(err, syscall.ENOENT) {
				return errors.Join(errors.New("the never-saved file of host 0 exists"), err)
			}
			return nil
		})
	}
}

// ExpireLease pauses host 0 until its lease has expired and whilePaused has returned.
func (f *Fixture) ExpireLease(whilePaused func()) {
	waitForExpiry := f.WatchLease()
	f.Cluster.Hosts[0].Pause()
	defer f.Cluster.Hosts[0].Resume()
	waitForExpiry()
	whilePaused()
}

func (f *Fixture) WaitForLockWaiters(expected int) {
	f.T.Helper()
	f.WaitUntil(func() error {
		if count := strings.Count(strings.ReplaceAll(f.RunTool("locks", "list"), " ", ""),
			`"waiting":true`); count != expected {
			return fmt.Errorf("%d lock requests wait, expected %d", count, expected)
		}
		return nil
	})
}

// AddHostWithShortTimeout returns a process whose calls fail after 2 s instead of blocking. On a
// loaded machine any of them can time out, so tests retry those that must succeed.
func (f *Fixture) AddHostWithShortTimeout() *Process {
	var host *devcluster.Process
	f.WaitUntil(func() (err error) {
		host, err = f.Cluster.AddHost(f.T.Context(), "--timeout=2s")
		return err
	})
	return f.StartProcessOnMount(host.MountPath)
}

func (f *Fixture) AddRestrictedHost(restrictions pki.Identity) *Process {
	host, err := f.Cluster.AddRestrictedHost(f.T.Context(), restrictions)
	require.NoError(f.T, err)
	if restrictions.Prefix != "" {
		return (&Fixture{T: f.T}).StartProcessOnMount(host.MountPath)
	}
	return f.StartProcessOnMount(host.MountPath)
}

// TakeOver replaces the process of host 0.
func (f *Fixture) TakeOver(extraArguments ...string) {
	f.T.Helper()
	previousID := f.Cluster.Hosts[0].PID()
	require.NoError(f.T, f.Cluster.Hosts[0].TakeOver(f.T.Context(), extraArguments...))
	require.ErrorIs(f.T, syscall.Kill(previousID, 0), syscall.ESRCH)
}

// RunProgramsDuring calls action while three programs on host 0 and one on host 1 lock, edit, append and rename through
// descriptors that they keep open. It requires that none gets an error, and that no change is lost.
func (f *Fixture) RunProgramsDuring(action func()) {
	f.Hosts[0].RunScript("printf %08d 0 > counter; touch log")
	stopPath := filepath.Join(f.T.TempDir(), "stop")
	program := FormatPython(fmt.Sprintf(`
counter, log, count = os.open("counter", os.O_RDWR), os.open("log", os.O_WRONLY | os.O_APPEND), 0
while not os.path.exists("%s"):
    fcntl.flock(counter, fcntl.LOCK_EX)
    os.pwrite(counter, b"%%08d" %% (int(os.pread(counter, 8, 0)) + 1), 0)
    fcntl.flock(counter, fcntl.LOCK_UN)
    os.write(log, b"x")
    name, count = "doc%%d" %% os.getpid(), count + 1
    with open(name + ".tmp", "w") as file: file.write(str(count))
    os.rename(name + ".tmp", name)
    assert open(name).read() == str(count)
    time.sleep(0.005)
os.close(log)
print(count)`, stopPath))
	var programs sync.WaitGroup
	outputs, errs := make([]string, 4), make([]error, 4)
	for index := range outputs {
		host := f.StartProcess(index / 3)
		host.ScriptTimeout = 10 * time.Minute
		programs.Go(func() { outputs[index], errs[index] = host.TryScript(program) })
	}
	f.WaitForOutput(f.Hosts[1], "ls | grep -c '^doc[0-9]*$'", "4")
	action()
	require.NoError(f.T, os.WriteFile(stopPath, nil, 0o600))
	programs.Wait()
	require.NoError(f.T, errors.Join(errs...))
	total := f.Hosts[1].RunScript("echo $((" + strings.Join(outputs, "+") + "))")
	require.Equal(f.T, total, f.Hosts[1].RunScript("echo $((10#$(cat counter)))"))
	require.Equal(f.T, total, f.Hosts[1].RunScript("wc -c < log"))
	f.WaitForObject("counter", fmt.Sprintf("%08s", total))
	require.NotContains(f.T, f.Hosts[1].RunScript("ls"), "conflict")
}
