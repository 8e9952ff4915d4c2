package locks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockCallThatTimedOutLeavesNoLockOnAnOpenFile(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	program := f.StartProcessOnMount(host.MountPath)
	lock := fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true, Length: 10}
	var acquired, released *fileagent.File
	for name, file := range map[string]**fileagent.File{"acquired": &acquired, "released": &released} {
		f.Hosts[0].MustWriteFile(name, "data")
		f.WaitUntil(func() (err error) {
			*file, err = program.Open(name, os.O_RDWR)
			return err
		})
	}
	f.WaitUntil(func() error { return released.Lock(lock) })

	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
	require.ErrorIs(t, acquired.Lock(lock), syscall.EIO, "only the reply is lost")
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	require.ErrorIs(t, released.Unlock(lock), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

	for _, name := range []string{"acquired", "released"} {
		file := f.Hosts[0].OpenFile(name, os.O_RDWR)
		f.WaitUntil(func() error { return file.Lock(lock) })
	}
}

// startHostWithTimeout returns a cluster whose first host has the default --timeout, and a second host that has
// timeout.
func startHostWithTimeout(t *testing.T, timeout string) (*e2e.Fixture, *devcluster.Process) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	host, err := f.Cluster.AddHost(t.Context(), "--timeout="+timeout)
	require.NoError(t, err)
	return f, host
}

const openDatabase = `
import sqlite3
def open_database(path): return sqlite3.connect(path + "/claims.db", isolation_level=None)`

// failCommitInAnOutage cuts a host off during a SQLite transaction that has inserted rowSize bytes. Its program runs
// beforeCommit, fails to commit, and closes one of its two connections. The outage then ends, and the program stays
// alive until check returns.
func failCommitInAnOutage(t *testing.T, rowSize int, beforeCommit string, check func(*e2e.Fixture)) {
	f, host := startHostWithTimeout(t, "1s")
	// The calls time out one after the other, for about 20 s. The script also spans the setup and check.
	const outageTimeout = 3 * e2e.ConditionTimeout
	f.Hosts[0].ScriptTimeout = outageTimeout + 3*e2e.ConditionTimeout
	f.Hosts[0].RunScript(e2e.FormatPython(openDatabase + `
open("log", "w").close()
open_database(".").execute("CREATE TABLE claims (body)")`))
	script := f.StartSuspendedScript(e2e.FormatPython(openDatabase + fmt.Sprintf(`
while True: # On a loaded machine, these calls can time out too.
    connections = []
    try:
        log = os.open(%[1]q + "/log", os.O_WRONLY)
        for _ in range(2): connections.append(open_database(%[1]q))
        connections[0].executescript(
            "PRAGMA cache_size = 1; BEGIN IMMEDIATE; INSERT INTO claims VALUES (randomblob(%[2]d))")
        %[3]s
        break
    except (OSError, sqlite3.DatabaseError):
        for connection in connections: connection.close()
suspend()
try:
    connections[0].execute("COMMIT")
    sys.exit("the commit succeeded without a gateway")
except sqlite3.DatabaseError:
    connections[0].close()
open("closed", "w").close()
while not os.path.exists("end"): time.sleep(0.1)`, filepath.Join(host.MountPath, f.Directory), rowSize, beforeCommit)))

	require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	finished := make(chan error, 1)
	go func() { finished <- script.FinishScript() }()
	require.Eventually(t, func() bool {
		_, err := f.Hosts[0].Stat("closed")
		return err == nil
	}, outageTimeout, e2e.PollInterval)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	check(f)
	f.Hosts[0].MustWriteFile("end", "")
	require.NoError(t, <-finished)
}

// insertOnlyRow fails unless it can commit a row within 5 s, and that is the only one.
func insertOnlyRow(f *e2e.Fixture) error {
	_, err := f.Hosts[0].TryScript(e2e.FormatPython(openDatabase + `
assert open_database(".").execute("INSERT INTO claims VALUES (1)").connection.execute(
    "SELECT body FROM claims").fetchall() == [(1,)]`))
	return err
}

func TestSQLiteConnectionThatClosesDuringAnOutageLeavesNoLock(t *testing.T) {
	// A row that exceeds the cache is written to the database before the commit.
	for name, rowSize := range map[string]int{"before-the-exclusive-lock": 1, "with-unsaved-pages": 100_000} {
		t.Run(name, func(t *testing.T) {
			failCommitInAnOutage(t, rowSize, "", func(f *e2e.Fixture) { f.WaitUntil(func() error { return insertOnlyRow(f) }) })
		})
	}
}

// The unlocks continue in the background, and save the log first.
func TestSQLiteLeavesNoLockIfItsThreadHasWrittenAnotherFile(t *testing.T) {
	failCommitInAnOutage(t, 1, `os.pwrite(log, b"line", 0)`, func(f *e2e.Fixture) {
		f.WaitUntil(func() error { return insertOnlyRow(f) })
		f.Hosts[0].RequireContent("log", "line")
	})
}

// openAndLock opens a new file on host, and takes locks.
func openAndLock(
	f *e2e.Fixture, host *devcluster.Process, path string, locks ...fileagent.Lock,
) (file *fileagent.File) {
	f.Hosts[0].MustWriteFile(path, "data")
	program := f.StartProcessOnMount(host.MountPath)
	f.WaitUntil(func() (err error) {
		file, err = program.Open(path, os.O_RDWR)
		return err
	})
	for _, lock := range locks {
		f.WaitUntil(func() error { return file.Lock(lock) })
	}
	return file
}

func newByteLock(offset int64, isShared bool) fileagent.Lock {
	return fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true, IsShared: isShared, Offset: offset, Length: 1}
}

func TestPartialUnlockFailsIfItsSaveTimesOut(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	file := openAndLock(f, host, "doc", newByteLock(0, false), newByteLock(2, false))
	f.WaitUntil(func() error { return file.WriteRange(0, []byte("D")) })
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	for range 2 {
		require.ErrorIs(t, file.Unlock(newByteLock(0, false)), syscall.EIO)
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

	other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	f.WaitUntil(func() error { return other.Lock(newByteLock(0, false)) })
	e2e.RequireHandleContent(t, other, "data") // The timeout has failed the handle, which still holds its other lock.
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.ErrorIs(t, other.Lock(newByteLock(2, true)), syscall.EAGAIN)
}

func TestUpgradeThatTimedOutLeavesTheSharedLock(t *testing.T) {
	for name, shared := range map[string]fileagent.Lock{
		"range": newByteLock(0, true), "flock": {Kind: fileagent.Flock, IsNonBlocking: true, IsShared: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, host := startHostWithTimeout(t, "3s")
			file, exclusive := openAndLock(f, host, "doc", shared), shared
			exclusive.IsShared = false
			require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
			require.ErrorIs(t, file.Lock(exclusive), syscall.EIO, "only the reply is lost")
			require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

			other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
			f.WaitUntil(func() error { return other.Lock(shared) })
			require.ErrorIs(t, other.Lock(exclusive), syscall.EAGAIN)
			require.NoError(t, other.Unlock(shared))
			f.WaitUntil(func() error { return file.Unlock(shared) })
			f.WaitUntil(func() error { return other.Lock(exclusive) })
		})
	}
}

func TestDowngradeThatTimesOutSucceeds(t *testing.T) {
	for name, isRequestLost := range map[string]bool{"lost request": true, "lost reply": false} {
		t.Run(name, func(t *testing.T) {
			f, host := startHostWithTimeout(t, "3s")
			file := openAndLock(f, host, "doc", newByteLock(0, false))
			var blockedReceivers []*devcluster.Process
			if isRequestLost {
				blockedReceivers = f.Cluster.Gateways
			}
			require.NoError(t, host.SetBlockedPeers(t.Context(), blockedReceivers, f.Cluster.Gateways))
			require.NoError(t, file.Lock(newByteLock(0, true)))
			require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

			other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
			f.WaitUntil(func() error { return other.Lock(newByteLock(0, true)) })
			require.ErrorIs(t, other.Lock(newByteLock(0, false)), syscall.EAGAIN)
		})
	}
}

func TestFailedDowngradeThatAlsoAcquiresBytesFailsItsHandle(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	file, wider := openAndLock(f, host, "doc", newByteLock(0, false)), newByteLock(0, true)
	wider.Length = 2
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
	require.ErrorIs(t, file.Lock(wider), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	f.WaitUntil(func() error { return other.Lock(newByteLock(1, false)) })
	require.ErrorIs(t, file.WriteRange(0, []byte("D")), syscall.EIO)
}

func TestUnlockThatTimedOutDoesNotPublishALaterRewrite(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	file := openAndLock(f, host, "doc", newByteLock(0, false))
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	require.ErrorIs(t, file.Unlock(newByteLock(0, false)), syscall.EIO)
	require.NoError(t, file.WriteRange(0, []byte("DA")))
	require.ErrorIs(t, file.Lock(newByteLock(1, false)), syscall.EIO,
		"the request waits for the unlock, which is repeated meanwhile")
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

	other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	f.WaitUntil(func() error { return other.Lock(newByteLock(0, false)) })
	e2e.RequireHandleContent(t, other, "data")
}

func TestInterruptedFlockUpgradeHoldsNoLock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.ImportObject("doc", "base")
	reader := f.Hosts[1].OpenFile("doc", os.O_RDONLY)
	require.NoError(t, reader.Lock(fileagent.Lock{Kind: fileagent.Flock, IsShared: true}))
	script := f.StartSuspendedScript(e2e.FormatPython(`
descriptor = os.open("doc", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_SH)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 1, 1)
assert ctypes.CDLL(None).flock(descriptor, fcntl.LOCK_EX) == -1
signal.alarm(0)
suspend()
fcntl.flock(descriptor, fcntl.LOCK_EX)
assert os.read(descriptor, 9) == b"object"`))
	f.ImportObject("doc", "object")
	require.NoError(t, errors.Join(reader.Close(), script.FinishScript()))
}

func TestInterruptedFlockKeepsTheExclusiveLockOfItsDescription(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	f.Hosts[0].MustWriteFile("doc", "data")
	script := f.StartSuspendedScript(e2e.FormatPython(fmt.Sprintf(`
libc, descriptor = ctypes.CDLL(None), -1
while descriptor < 0: descriptor = libc.open(b%q, os.O_RDWR)
while libc.flock(descriptor, fcntl.LOCK_EX) < 0: pass
suspend()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.5, 0.5)
assert libc.flock(descriptor, fcntl.LOCK_EX) == -1
signal.alarm(0)
time.sleep(4) # The cancellation of the request times out too.
open("interrupted", "w").close()
# A lock request waits for the undo of each failed one.
while libc.lockf(descriptor, os.F_LOCK, ctypes.c_long(1)) < 0: pass
open("reconnected", "w").close()
while not os.path.exists("end"): time.sleep(0.1)`, filepath.Join(host.MountPath, f.Directory, "doc"))))
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
	finished := make(chan error, 1)
	go func() { finished <- script.FinishScript() }()
	waitForPath(f, "interrupted")
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	waitForPath(f, "reconnected")

	other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	require.ErrorIs(t, other.Lock(fileagent.Lock{Kind: fileagent.Flock, IsNonBlocking: true}), syscall.EAGAIN)
	f.Hosts[0].MustWriteFile("end", "")
	require.NoError(t, <-finished)
}

func TestLockCallsOfSeveralThreadsThatTimedOutLeaveNoLock(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	f.Hosts[0].MustWriteFile("doc", "data")
	script := f.StartSuspendedScript(e2e.FormatPython(fmt.Sprintf(`
from concurrent.futures import ThreadPoolExecutor
descriptor = -1
while descriptor < 0: descriptor = ctypes.CDLL(None).open(b%q, os.O_RDWR)
suspend()
with ThreadPoolExecutor(3) as pool:
    calls = [pool.submit(fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 2, start) for start in (0, 1, 10)]
assert all(call.exception() for call in calls)
open("failed", "w").close()
while not os.path.exists("end"): time.sleep(0.1)`, filepath.Join(host.MountPath, f.Directory, "doc"))))
	// The host then knows the clock of the shard, so that its first request applies.
	openAndLock(f, host, "warm", newByteLock(0, false))
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
	finished := make(chan error, 1)
	go func() { finished <- script.FinishScript() }()
	waitForPath(f, "failed")
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

	other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	f.WaitUntil(func() error { return other.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true}) })
	f.Hosts[0].MustWriteFile("end", "")
	require.NoError(t, <-finished)
}

func waitForPath(f *e2e.Fixture, path string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		_, err := f.Hosts[0].Stat(path)
		return err
	})
}
