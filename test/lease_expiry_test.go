package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

const exclusiveCreateFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// watchLease returns a function that waits until the current lease of host 0 has expired.
func (f *fixture) watchLease() (waitForExpiry func()) {
	creator := f.startProcess(0)
	creator.openFile("never-saved", exclusiveCreateFlags)
	return func() {
		f.waitUntil(func() error {
			if _, err := f.hosts[1].Stat("never-saved"); !errors.Is(err, syscall.ENOENT) {
				return errors.Join(errors.New("the never-saved file of host 0 exists"), err)
			}
			return nil
		})
	}
}

// expireLease pauses host 0 until its lease has expired and whilePaused has returned.
func (f *fixture) expireLease(whilePaused func()) {
	waitForExpiry := f.watchLease()
	f.cluster.Hosts[0].Pause()
	defer f.cluster.Hosts[0].Resume()
	waitForExpiry()
	whilePaused()
}

// suspendedScript is a script that waits at its call of `suspend`.
type suspendedScript struct {
	signalDirectory string
	result          chan error
}

func (f *fixture) startSuspendedScript(script string) *suspendedScript {
	s := &suspendedScript{f.t.TempDir(), make(chan error, 1)}
	go func() {
		_, err := f.hosts[0].tryScript("export signals=" + s.signalDirectory + `
			suspend() { touch $signals/suspended; until [ -e $signals/resumed -o ! -d $signals ]; do sleep 0.1; done; }
			export -f suspend; ` + script)
		s.result <- err
	}()
	f.waitUntil(func() error {
		_, err := os.Stat(s.signalDirectory + "/suspended")
		return err
	})
	return s
}

func (s *suspendedScript) finishScript() error {
	return errors.Join(os.WriteFile(s.signalDirectory+"/resumed", nil, 0o600), <-s.result)
}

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
			f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
			f.hosts[1].runScript("printf stale > stale; touch doc.lock")
			quoted := "'" + strings.ReplaceAll(job+awaitOrphan, "'", `'\''`) + "'"
			script := f.startSuspendedScript("export name=doc job=" + quoted + "; " + formatPython(`
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
time.sleep(0.02)  # /proc rounds its start time to 10 ms.
sys.exit(subprocess.run(["bash", "-c", os.environ["job"]]).returncode)`))
			f.expireLease(func() { f.takeLock("doc") })
			require.ErrorContains(t, script.finishScript(), "Input/output error")
			f.hosts[1].requireContent("doc", "successor")
		})
	}
}

func TestDescendantsOfExpiredLockHolderChangeNothing(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	scripts := map[string]string{
		"no-descriptor":       `flock --close $name.lock bash -c 'suspend; cp stale $name'`,
		"locker-exited":       `exec 9< $name.lock; flock 9; suspend; cp stale $name 9<&-; exit`,
		"truncation":          `flock $name.lock bash -c '(suspend; echo stale) | cat > $name'`,
		"earlier-truncation":  `flock $name.lock bash -c 'suspend; cat stale' > $name`,
		"truncate-by-path":    `flock --close $name.lock bash -c 'suspend; python3 -c "import os; os.truncate(\"$name\", 0)"'`,
		"unlink":              `flock --close $name.lock bash -c 'suspend; rm $name'`,
		"orphan":              `exec 9< $name.lock; flock 9; (` + orphanBody + `); ` + awaitOrphan,
		"daemon":              `exec 9< $name.lock; flock 9; (setsid ` + orphanBody + `); ` + awaitOrphan,
		"opener-exited":       `(exec 9< $name.lock; flock 9; (` + orphanBody + ` wait) &); ` + awaitOrphan,
		"orphan-of-inheritor": `(exec 9< $name.lock; flock 9; ( (` + orphanBody + `); ` + awaitOrphan + `) &); ` + awaitOrphan,
	}
	// A later child of a holder's ancestor could be its orphan. /proc rounds the start time of this one to 10 ms.
	bystander := f.startSuspendedScript(`sleep 0.02; suspend; sh -c "printf 'new lease' > unrelated"; exit`)
	expected, suspended := tree{"stale": "stale", "unrelated": "new lease"}, map[string]*suspendedScript{}
	f.hosts[1].writeFile("stale", "stale")
	for name, script := range scripts {
		for _, path := range []string{name, name + ".lock"} {
			f.hosts[1].writeFile(path, "base")
			expected[path] = "base"
		}
		suspended[name] = f.startSuspendedScript("export name=" + name + "; " + script)
	}
	f.expireLease(func() {})
	require.NoError(t, bystander.finishScript())
	for name, script := range suspended {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, script.finishScript(), "Input/output error") })
	}
	f.waitForTree(expected)
}

func TestReadThatOutlastsItsLockOnAnotherFileReturnsNoOldContent(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[1].runScript("touch index; printf old > table")
	reader, waitForExpiry := f.startProcess(0), f.watchLease()
	table := reader.openFile("table", os.O_RDWR)
	requireHandleContent(t, table, "old")
	f.hosts[1].runScript("flock index dd of=table conv=notrunc status=none <<< new")
	require.NoError(t, reader.openFile("index", os.O_RDWR).Lock(exclusiveFlock))
	host, gateways := f.cluster.Hosts[0], f.cluster.Gateways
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
	f := startPrivateCluster(t, devcluster.Config{})
	f.hosts[1].writeFile("journal", "base")
	holder := f.startProcess(0)
	lock, journal := holder.startWrite("lock", exclusiveCreateFlags, "first"), holder.openFile("journal", appendFlags)
	bystander := f.hosts[0].startWrite("bystander", os.O_WRONLY|os.O_CREATE, "kept")
	f.expireLease(func() {
		require.NoError(t, f.hosts[1].startWrite("lock", exclusiveCreateFlags, "second").Close())
		f.hosts[1].writeFile("doc", "second")
	})
	require.ErrorIs(t, holder.WriteFile("doc", []byte("first")), syscall.EIO)
	require.ErrorIs(t, journal.WriteAll([]byte("first")), syscall.EIO)
	require.ErrorIs(t, holder.Unlink("lock"), syscall.EIO)
	require.ErrorIs(t, lock.Close(), syscall.EIO)
	require.NoError(t, bystander.Close())
	f.waitUntil(func() error { return holder.WriteFile("after", []byte("closed")) })
	f.waitForTree(tree{"lock": "second", "doc": "second", "journal": "base", "bystander": "kept", "after": "closed"})
}

func TestWritersWithoutLocksContinueAfterLeaseExpiry(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	daemon, large := f.hosts[0], generateContent(1, 9<<20)
	daemon.runScript("for name in edited raced redirected; do printf base > $name; done; flock edited true")
	files := []*fileagent.File{
		daemon.startWrite("created", os.O_WRONLY|os.O_CREATE, large),
		daemon.openFile("log", appendFlags),
		daemon.startWrite("edited", os.O_WRONLY, "before"),
		daemon.startWrite("scratch", exclusiveCreateFlags, "before"),
	}
	losers := []*fileagent.File{
		daemon.startWrite("recreated", os.O_WRONLY|os.O_CREATE, "before"),
		daemon.startWrite("raced", os.O_WRONLY, "before"),
	}
	require.NoError(t, daemon.Unlink("scratch"))
	idleLock := daemon.openFile("lock", os.O_RDWR|os.O_CREATE)
	script := f.startSuspendedScript("(suspend; printf after) > redirected")
	f.expireLease(func() { f.hosts[1].runScript("for name in log raced recreated; do printf other > $name; done") })

	require.NoError(t, script.finishScript())
	f.waitUntil(func() error {
		_, err := f.hosts[1].Stat("created")
		return err
	})
	for _, file := range files {
		require.NoError(t, errors.Join(file.WriteAll([]byte(" after")), file.Close()))
	}
	for _, file := range losers {
		require.NoError(t, file.WriteAll([]byte(" after")))
		require.ErrorIs(t, file.Close(), syscall.EIO)
	}
	require.NoError(t, idleLock.Lock(exclusiveFlock))
	require.ErrorIs(t, f.hosts[1].openFile("lock", os.O_RDWR|os.O_CREATE).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, daemon.Unlink("lock"))
	f.waitForTree(tree{
		"created": large + " after", "log": "other after", "edited": "before after", "redirected": "after",
		"raced": "other", "raced.conflict": "before after", "recreated": "other", "recreated.conflict": "before after",
	})
}

func TestAppendWhoseReplyWasLostAppliesOnceAfterLeaseExpiry(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	f.hosts[0].writeFile("log", "0")
	log, waitForExpiry := f.hosts[0].openFile("log", appendFlags), f.watchLease()
	host, gateways := f.cluster.Hosts[0], f.cluster.Gateways
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, gateways))
	var save errgroup.Group
	save.Go(func() error { return errors.Join(log.WriteAll([]byte("1")), log.Sync()) })
	f.waitForObject("log", "01")
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	waitForExpiry()
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	require.NoError(t, errors.Join(save.Wait(), log.WriteAll([]byte("2")), log.Close()))
	f.waitForTree(tree{"log": "012"})
}

func TestLogContinuesAfterPartitionLongerThanTheTimeout(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1})
	daemon := f.addHostWithShortTimeout()
	var log *fileagent.File
	f.waitUntil(func() (err error) {
		log, err = daemon.Open("log", appendFlags)
		return err
	})
	host, gateways, expected := f.cluster.Hosts[len(f.cluster.Hosts)-1], f.cluster.Gateways, ""
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	f.waitUntil(func() error {
		if log.WriteAll([]byte("before")) != nil {
			return nil
		}
		expected += "before"
		return errors.New("writes still succeed")
	})
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	f.waitUntil(func() error { return log.WriteAll([]byte("after")) })
	f.waitForTree(tree{"log": expected + "after"})
}

func TestPauseOfAllGatewaysFencesNobody(t *testing.T) {
	const pauseCount, pauseDuration = 2, 15 * time.Second
	f := startPrivateCluster(t, devcluster.Config{Hosts: 4})
	expected := tree{}
	var files []*fileagent.File
	for index, host := range f.hosts {
		name := fmt.Sprint("claim-", index)
		files, expected[name] = append(files, host.openFile(name, os.O_RDWR|os.O_CREATE)), strings.Repeat("x", pauseCount)
		require.NoError(t, files[index].Lock(exclusiveFlock))
	}
	for range pauseCount {
		for _, gateway := range f.cluster.Gateways {
			gateway.Pause()
		}
		time.Sleep(pauseDuration)
		for _, gateway := range f.cluster.Gateways {
			gateway.Resume()
		}
		for _, file := range files {
			require.NoError(t, errors.Join(file.WriteAll([]byte("x")), file.Sync()))
		}
	}
	f.waitForTree(expected)
}

func TestCloseThatLearnsOfItsLostExclusiveNameFails(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Stores: 1})
	var files []*fileagent.File
	for index := range 8 {
		files = append(files, f.startProcess(0).startWrite(fmt.Sprint("temporary-", index), exclusiveCreateFlags, "unsaved"))
	}
	results := make(chan error, len(files))
	f.expireLease(func() {
		for _, file := range files {
			go func() { results <- file.Close() }()
		}
		f.hosts[1].writeFile("doc", "other")
		f.waitForObject("doc", "other")
	})
	for range files {
		require.ErrorIs(t, <-results, syscall.EIO)
	}
	f.waitForTree(tree{"doc": "other"})
}
