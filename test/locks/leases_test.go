package locks

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// orphanBody starts a process without descriptor 9 that replaces $name, and awaitOrphan exits with its status.
const (
	orphanBody  = `bash -c 'suspend; cp stale $name; echo $? > $signals/status' 9>&- &`
	awaitOrphan = `until [ -s $signals/status -o ! -d $signals ]; do sleep 0.1; done; exit $(< $signals/status)`
)

// Each case has its own cluster, because the lost lock of one would fence the orphans of all.
func TestOrphanOfExpiredLockHolderIsFencedBelowASubreaper(t *testing.T) {
	t.Parallel()
	const lock = `exec 9< doc.lock; flock 9; `
	for name, job := range map[string]string{
		"own session":       lock + `(setsid ` + orphanBody + `); `,
		"own process group": lock + `(set -m; ` + orphanBody + `); `,
		"opener has exited": `(` + lock + `setsid ` + orphanBody + ` (` + awaitOrphan + `) &); `,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
			f.Hosts[1].RunScript("printf stale > stale; touch doc.lock")
			quoted := "'" + strings.ReplaceAll(job+awaitOrphan, "'", `'\''`) + "'"
			script := f.StartSuspendedScript("export name=doc job=" + quoted + "; " + e2e.FormatPython(`
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
time.sleep(0.02)  # /proc rounds its start time to 10 ms.
sys.exit(subprocess.run(["bash", "-c", os.environ["job"]]).returncode)`))
			f.ExpireLease(func() { takeLock(f, "doc") })
			require.ErrorContains(t, script.FinishScript(), "Input/output error")
			f.Hosts[1].RequireContent("doc", "successor")
		})
	}
}

func TestDescendantsOfExpiredLockHolderChangeNothing(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	scripts := map[string]string{
		"no-descriptor":      `flock --close $name.lock bash -c 'suspend; cp stale $name'`,
		"locker-exited":      `exec 9< $name.lock; flock 9; suspend; cp stale $name 9<&-; exit`,
		"truncation":         `flock $name.lock bash -c '(suspend; echo stale) | cat > $name'`,
		"earlier-truncation": `flock $name.lock bash -c 'suspend; cat stale' > $name`,
		"truncate-by-path": `flock --close $name.lock bash -c 'suspend; python3 -c "import os; ` +
			`os.truncate(\"$name\", 0)"'`,
		"unlink":        `flock --close $name.lock bash -c 'suspend; rm $name'`,
		"orphan":        `exec 9< $name.lock; flock 9; (` + orphanBody + `); ` + awaitOrphan,
		"daemon":        `exec 9< $name.lock; flock 9; (setsid ` + orphanBody + `); ` + awaitOrphan,
		"opener-exited": `(exec 9< $name.lock; flock 9; (` + orphanBody + ` wait) &); ` + awaitOrphan,
		"orphan-of-inheritor": `(exec 9< $name.lock; flock 9; ( (` + orphanBody + `); ` + awaitOrphan +
			`) &); ` + awaitOrphan,
	}
	// A later child of a holder's ancestor could be its orphan. /proc rounds the start time of this one to 10 ms.
	bystander := f.StartSuspendedScript(`sleep 0.02; suspend; sh -c "printf 'new lease' > unrelated"; exit`)
	expected, suspended := e2e.Tree{"stale": "stale", "unrelated": "new lease"}, map[string]*e2e.SuspendedScript{}
	f.Hosts[1].MustWriteFile("stale", "stale")
	for name, script := range scripts {
		for _, path := range []string{name, name + ".lock"} {
			f.Hosts[1].MustWriteFile(path, "base")
			expected[path] = "base"
		}
		suspended[name] = f.StartSuspendedScript("export name=" + name + "; " + script)
	}
	f.ExpireLease(func() {})
	require.NoError(t, bystander.FinishScript())
	for name, script := range suspended {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, script.FinishScript(), "Input/output error") })
	}
	f.WaitForTree(expected)
}

func TestReadThatOutlastsItsLockOnAnotherFileReturnsNoOldContent(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("touch index; printf old > table")
	reader, waitForExpiry := f.StartProcess(0), f.WatchLease()
	table := reader.OpenFile("table", os.O_RDWR)
	e2e.RequireHandleContent(t, table, "old")
	f.Hosts[1].RunScript("flock index dd of=table conv=notrunc status=none <<< new")
	require.NoError(t, reader.OpenFile("index", os.O_RDWR).Lock(e2e.ExclusiveFlock))
	host, gateways := f.Cluster.Hosts[0], f.Cluster.Gateways
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	var read errgroup.Group
	read.Go(func() error {
		_, err := table.ReadRange(0, 3)
		return err
	})
	waitForExpiry()
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	require.ErrorIs(t, read.Wait(), syscall.EIO)
}

func TestProcessThatLostExclusiveNameChangesNothing(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	f.Hosts[1].MustWriteFile("journal", "base")
	holder := f.StartProcess(0)
	lock := holder.StartWrite("lock", e2e.ExclusiveCreateFlags, "first")
	journal := holder.OpenFile("journal", e2e.AppendFlags)
	bystander := f.Hosts[0].StartWrite("bystander", os.O_WRONLY|os.O_CREATE, "kept")
	f.ExpireLease(func() {
		require.NoError(t, f.Hosts[1].StartWrite("lock", e2e.ExclusiveCreateFlags, "second").Close())
		f.Hosts[1].MustWriteFile("doc", "second")
	})
	require.ErrorIs(t, holder.WriteFile("doc", []byte("first")), syscall.EIO)
	require.ErrorIs(t, journal.WriteAll([]byte("first")), syscall.EIO)
	require.ErrorIs(t, holder.Unlink("lock"), syscall.EIO)
	require.ErrorIs(t, lock.Close(), syscall.EIO)
	require.NoError(t, bystander.Close())
	f.WaitUntil(func() error { return holder.WriteFile("after", []byte("closed")) })
	f.WaitForTree(e2e.Tree{"lock": "second", "doc": "second", "journal": "base", "bystander": "kept", "after": "closed"})
}

func TestWritersWithoutLocksContinueAfterLeaseExpiry(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	daemon, large := f.Hosts[0], e2e.GenerateContent(1, 9<<20)
	daemon.RunScript("for name in edited raced redirected; do printf base > $name; done; flock edited true")
	files := []*fileagent.File{
		daemon.StartWrite("created", os.O_WRONLY|os.O_CREATE, large),
		daemon.OpenFile("log", e2e.AppendFlags),
		daemon.StartWrite("edited", os.O_WRONLY, "before"),
		daemon.StartWrite("scratch", e2e.ExclusiveCreateFlags, "before"),
	}
	losers := []*fileagent.File{
		daemon.StartWrite("recreated", os.O_WRONLY|os.O_CREATE, "before"),
		daemon.StartWrite("raced", os.O_WRONLY, "before"),
	}
	require.NoError(t, daemon.Unlink("scratch"))
	idleLock := daemon.OpenFile("lock", os.O_RDWR|os.O_CREATE)
	script := f.StartSuspendedScript("(suspend; printf after) > redirected")
	f.ExpireLease(func() { f.Hosts[1].RunScript("for name in log raced recreated; do printf other > $name; done") })

	require.NoError(t, script.FinishScript())
	f.WaitUntil(func() error {
		_, err := f.Hosts[1].Stat("created")
		return err
	})
	for _, file := range files {
		require.NoError(t, errors.Join(file.WriteAll([]byte(" after")), file.Close()))
	}
	for _, file := range losers {
		require.NoError(t, file.WriteAll([]byte(" after")))
		require.ErrorIs(t, file.Close(), syscall.EIO)
	}
	require.NoError(t, idleLock.Lock(e2e.ExclusiveFlock))
	require.ErrorIs(t, f.Hosts[1].OpenFile("lock", os.O_RDWR|os.O_CREATE).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, daemon.Unlink("lock"))
	f.WaitForTree(e2e.Tree{
		"created": large + " after", "log": "other after", "edited": "before after", "redirected": "after",
		"raced": "other", "raced.conflict": "before after", "recreated": "other", "recreated.conflict": "before after",
	})
}

func TestAppendWhoseReplyWasLostAppliesOnceAfterLeaseExpiry(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	f.Hosts[0].MustWriteFile("log", "0")
	log, waitForExpiry := f.Hosts[0].OpenFile("log", e2e.AppendFlags), f.WatchLease()
	host, gateways := f.Cluster.Hosts[0], f.Cluster.Gateways
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, gateways))
	var save errgroup.Group
	save.Go(func() error { return errors.Join(log.WriteAll([]byte("1")), log.Sync()) })
	f.WaitForObject("log", "01")
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	waitForExpiry()
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	require.NoError(t, errors.Join(save.Wait(), log.WriteAll([]byte("2")), log.Close()))
	f.WaitForTree(e2e.Tree{"log": "012"})
}

func TestLogContinuesAfterPartitionLongerThanTheTimeout(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1})
	daemon := f.AddHostWithShortTimeout()
	var log *fileagent.File
	f.WaitUntil(func() (err error) {
		log, err = daemon.Open("log", e2e.AppendFlags)
		return err
	})
	host, gateways, expected := f.Cluster.Hosts[len(f.Cluster.Hosts)-1], f.Cluster.Gateways, ""
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	f.WaitUntil(func() error {
		if log.WriteAll([]byte("before")) != nil {
			return nil
		}
		expected += "before"
		return errors.New("writes still succeed")
	})
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	f.WaitUntil(func() error { return log.WriteAll([]byte("after")) })
	f.WaitForTree(e2e.Tree{"log": expected + "after"})
}

func TestPauseOfAllGatewaysFencesNobody(t *testing.T) {
	const pauseCount, pauseDuration = 2, 15 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 4})
	expected := e2e.Tree{}
	var files []*fileagent.File
	for index, host := range f.Hosts {
		name := fmt.Sprint("claim-", index)
		files, expected[name] = append(files, host.OpenFile(name, os.O_RDWR|os.O_CREATE)), strings.Repeat("x", pauseCount)
		require.NoError(t, files[index].Lock(e2e.ExclusiveFlock))
	}
	for range pauseCount {
		for _, gateway := range f.Cluster.Gateways {
			gateway.Pause()
		}
		time.Sleep(pauseDuration)
		for _, gateway := range f.Cluster.Gateways {
			gateway.Resume()
		}
		for _, file := range files {
			require.NoError(t, errors.Join(file.WriteAll([]byte("x")), file.Sync()))
		}
	}
	f.WaitForTree(expected)
}

func TestCloseThatLearnsOfItsLostExclusiveNameFails(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Stores: 1})
	var files []*fileagent.File
	for index := range 8 {
		files = append(files,
			f.StartProcess(0).StartWrite(fmt.Sprint("temporary-", index), e2e.ExclusiveCreateFlags, "unsaved"))
	}
	results := make(chan error, len(files))
	f.ExpireLease(func() {
		for _, file := range files {
			go func() { results <- file.Close() }()
		}
		f.Hosts[1].MustWriteFile("doc", "other")
		f.WaitForObject("doc", "other")
	})
	for range files {
		require.ErrorIs(t, <-results, syscall.EIO)
	}
	f.WaitForTree(e2e.Tree{"doc": "other"})
}

func TestNewLeaseOfARunningMountHasItsOwnDuration(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, []string{"--lease=12s"})
	const holdLock = `
def take_lock():
    global descriptor
    descriptor = os.open("ledger", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pread(descriptor, 3, 0)
while get_errno(take_lock):
    get_errno(os.closerange, 3, 100)
    time.sleep(0.1)
suspend_program()
require_equal(get_errno(os.pread, descriptor, 3, 0), errno.EIO)`
	f.Hosts[1].MustWriteFile("ledger", "old")
	gateway := f.Cluster.Gateways[0]
	gateway.Stop()
	gateway.Args = append(gateway.Args, "--lease=3s")
	require.NoError(t, gateway.Restart(t.Context()))
	for range 2 { // The first round replaces the lease of 12 s.
		holder := f.StartSuspendedPython(holdLock)
		setPartitioned(true)
		f.WaitUntil(func() error {
			_, err := f.Hosts[1].TryScript("flock --nonblock ledger true")
			return err
		})
		require.NoError(t, holder.FinishScript())
		setPartitioned(false)
	}
}

// The host renews its lease through the other gateways, so only the lock's own deadline tells it of the loss.
func TestReadUnderLockThatItsShardExpiredFails(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1})
	holder, path := f.AddHostWithShortTimeout(), f.CreateLedDirectories()[0]+"/doc"
	f.Hosts[0].MustWriteFile(path, "old")
	expired, successor := holder.OpenFile(path, os.O_RDWR), f.Hosts[0].OpenFile(path, os.O_RDWR)
	f.WaitUntil(func() error { return expired.Lock(e2e.ExclusiveFlock) })

	require.NoError(t, f.Cluster.Hosts[1].SetBlockedPeers(t.Context(), f.Cluster.Gateways[:1], f.Cluster.Gateways[:1]))
	f.WaitUntil(func() error { return successor.Lock(e2e.NonBlockingFlock) })
	require.NoError(t, errors.Join(successor.WriteAll([]byte("new")), successor.Close()))
	content, err := expired.ReadToEnd(0)
	require.ErrorIs(t, err, syscall.EIO, "the read returned %q", content)
}

// LMDB opens a database with these calls, and trusts its lock file after a refusal.
func TestSharedLockOfADeadHostRefusesNoFirstExclusiveLock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[0].MustWriteFile("lock", "state")
	require.NoError(t, f.Hosts[0].OpenFile("lock", os.O_RDWR).Lock(newByteLock(0, true)))
	tryLock := e2e.FormatPython(`import fcntl; fcntl.lockf(open("lock", "r+b"), fcntl.LOCK_EX | fcntl.LOCK_NB)`)
	f.Hosts[1].RequireFailure(tryLock, "BlockingIOError")
	f.Cluster.Hosts[0].Kill()
	f.Hosts[1].RunScript(tryLock)
}
