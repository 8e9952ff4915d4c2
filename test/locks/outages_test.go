package locks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockWaitIsInterruptedWhileTheGatewaysDoNotAnswer(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].RunScript("printf base | tee queued free")
	lock, holder := fileagent.Lock{Kind: fileagent.POSIX}, f.Hosts[1].OpenFile("queued", os.O_RDWR)
	require.NoError(t, holder.Lock(lock))
	waiter := f.StartProcess(0)
	queued := waiter.OpenFile("queued", os.O_RDWR)
	go queued.Lock(lock) //nolint:errcheck // Its process is killed.
	f.WaitForLockWaiters(1)
	script := f.StartSuspendedScript(e2e.FormatPython(`
descriptor = os.open("free", os.O_RDWR)
os.chdir("/")
del os.environ["PWD"]
suspend()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.alarm(1)
assert ctypes.CDLL(None, use_errno=True).flock(descriptor, fcntl.LOCK_EX) == -1
assert os.strerror(ctypes.get_errno()) == "Interrupted system call", ctypes.get_errno()`))

	host := f.Cluster.Hosts[0]
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways)) // Only the replies are lost.
	startTime := time.Now()
	require.NoError(t, errors.Join(waiter.Kill(), script.FinishScript()))
	require.Less(t, time.Since(startTime), time.Minute, "the calls have waited for --timeout")
	require.NoError(t, errors.Join(holder.Close(), host.SetBlockedPeers(t.Context(), nil, nil)))

	lock.IsNonBlocking = true
	for name, lock := range map[string]fileagent.Lock{"queued": lock, "free": e2e.NonBlockingFlock} {
		file := f.Hosts[0].OpenFile(name, os.O_RDWR)
		f.WaitUntil(func() error { return file.Lock(lock) })
	}
}

// closeAfterLostLock runs firstCall, which must fail, on a descriptor whose lock has expired. It then closes the
// descriptor as Java does, only after a successful unlock, and returns the error of the program's next write.
func closeAfterLostLock(t *testing.T, firstCall string) error {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[0].MustWriteFile("doc", "base")
	script := f.StartSuspendedScript(e2e.FormatPython(`
libc, descriptor = ctypes.CDLL(None), os.open("doc", os.O_RDWR)
def unlock_file(): return libc.lockf(descriptor, os.F_ULOCK, ctypes.c_long(0))
fcntl.lockf(descriptor, fcntl.LOCK_EX)
suspend()
assert ` + firstCall + ` == -1
if unlock_file() == 0:
    libc.close(descriptor)
open("other", "w").close()`))
	f.Cluster.Hosts[0].Pause()
	require.NoError(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	f.Cluster.Hosts[0].Resume()
	return script.FinishScript()
}

func TestUnlockSucceedsOnceItsCallerKnowsOfTheLostLock(t *testing.T) {
	for name, firstCall := range map[string]string{"unlock": "unlock_file()", "write": `libc.write(descriptor, b"x", 1)`} {
		t.Run(name, func(t *testing.T) { require.NoError(t, closeAfterLostLock(t, firstCall)) })
	}
}

func TestKnownBugProgramThatOmitsCloseAfterItsFirstErrorStaysFenced(t *testing.T) {
	violation := closeAfterLostLock(t, "-1")
	if violation != nil {
		require.ErrorContains(t, violation, "Input/output error: 'other'")
	}
	devclustertest.ExpectViolation(t, "clients/21", violation)
}

// SQLite makes these calls, and takes the error of the stat for an absent journal.
func TestTimeoutOfALookupFailsTheLockedHandlesOfItsProcess(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	f.Hosts[0].MustWriteFile("db-journal", "hot")
	program := f.StartProcessOnMount(host.MountPath)
	var database *fileagent.File
	f.Hosts[0].MustWriteFile("db", "data")
	f.WaitUntil(func() (err error) {
		if database, err = program.Open("db", os.O_RDWR); err != nil {
			return err
		}
		return database.Lock(newByteLock(0, true))
	})
	f.Hosts[0].MustWriteFile("other", "other data")
	unrelated := f.StartProcessOnMount(host.MountPath).OpenFile("other", os.O_RDWR)
	require.NoError(t, unrelated.Lock(newByteLock(0, true)))
	unlocked := program.OpenFile("other", os.O_RDONLY)
	e2e.RequireHandleContent(t, database, "data")
	statJournal := func() error {
		_, err := program.Stat("db-journal")
		return err
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	require.ErrorIs(t, statJournal(), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	f.WaitUntil(statJournal)
	_, err := database.ReadRange(0, 4)
	require.ErrorIs(t, err, syscall.EIO)
	e2e.RequireHandleContent(t, unrelated, "other data")
	e2e.RequireHandleContent(t, unlocked, "other data")

	_ = database.Close() // It repeats the error.
	database = program.OpenFile("db", os.O_RDWR)
	require.NoError(t, database.Lock(newByteLock(0, true)))
	e2e.RequireHandleContent(t, database, "data")
}

func TestTimeoutFailsTheLockedHandlesThatItsProcessHasInherited(t *testing.T) {
	for name, variant := range map[string]struct{ beforeFork, afterFork, expected string }{
		"inherited flock":        {"fcntl.flock(data, fcntl.LOCK_EX)", "", "errno.EIO"},
		"own POSIX lock":         {"", "fcntl.lockf(second, fcntl.LOCK_EX)", "errno.EIO"},
		"POSIX lock of a parent": {"fcntl.lockf(data, fcntl.LOCK_EX)", "", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			f, host := startHostWithTimeout(t, "3s")
			f.Hosts[0].RunScript("printf data > db; printf hot > db-journal")
			script := f.StartSuspendedScript(e2e.FormatPython(`
import errno
directory = "` + filepath.Join(host.MountPath, f.Directory) + `/"
data, second = (os.open(directory + "db", os.O_RDWR) for _ in range(2))
` + variant.beforeFork + `
if os.fork():
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
` + variant.afterFork + `
suspend()
assert not os.access(directory + "db-journal", os.F_OK)
open("timed-out", "w").close()
while not os.access(directory + "db-journal", os.F_OK): pass
try:
    result = os.pwrite(data, b"D", 0) - 1
except OSError as error:
    result = error.errno
os._exit(result != ` + variant.expected + `)`))
			require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
			finished := make(chan error, 1)
			go func() { finished <- script.FinishScript() }()
			f.WaitUntil(func() error {
				_, err := f.Hosts[0].Stat("timed-out")
				return err
			})
			require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
			require.NoError(t, <-finished)
		})
	}
}

func TestLockSurvivesMoreBlockedReadsThanAHostHasCalls(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: []string{"--lease", "15s"},
	})
	for index := range 1200 {
		f.PutObject(fmt.Sprint("documents/", index), e2e.GenerateContent(1, 140_000))
	}
	f.RunTool("sync", "/")
	script := f.StartSuspendedScript("ulimit -n 4096; " + e2e.FormatPython(`
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
os.write(lock, b"saved")
descriptors = [os.open(f"documents/{index}", os.O_RDWR) for index in range(1200)]
threads = [threading.Thread(target=os.pread, args=[descriptor, 1, 139_000]) for descriptor in descriptors]
suspend()
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
os.fsync(lock)`))
	f.ApplyToGateways(control.Rule{
		Action: control.Blackhole, Operations: []string{"GetObject"}, KeyPrefix: f.Bucket.Prefix + "document",
	})
	result := make(chan error)
	go func() { result <- script.FinishScript() }()
	time.Sleep(25 * time.Second)
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, <-result)
	f.WaitForObject("lock", "saved")
}
