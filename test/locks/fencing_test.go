package locks

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestPausedLockHolderIsFenced(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	for _, name := range []string{"claim", "journal", "x", "x.lock"} {
		f.Hosts[0].MustWriteFile(name, "base")
	}
	holder := f.StartProcess(0)
	claim := holder.OpenFile("claim", os.O_RDWR)
	require.NoError(t, errors.Join(claim.Lock(e2e.ExclusiveFlock), claim.WriteAll([]byte("STALE"))))
	journal := holder.StartWrite("journal", os.O_WRONLY, "STALE")
	created := holder.StartWrite("created", os.O_WRONLY|os.O_CREATE, "STALE")
	sidecarHolder := f.StartProcess(0)
	sidecar := sidecarHolder.OpenFile("x.lock", os.O_RDWR)
	require.NoError(t, sidecar.Lock(e2e.ExclusiveFlock))
	sidecarHolder.MustWriteFile("x.tmp", "outdated")

	f.Cluster.Hosts[0].Pause()
	successor := f.Hosts[1].OpenFile("claim", os.O_RDWR)
	require.NoError(t,
		errors.Join(successor.Lock(e2e.ExclusiveFlock), successor.WriteAll([]byte("successor")), successor.Close()))
	f.Hosts[1].RunScript("flock x.lock sh -c 'printf successor > x'")
	f.WaitForObject("claim", "successor")
	f.PutObject("claim", "object")
	f.Cluster.Hosts[0].Resume()

	for _, file := range []*fileagent.File{journal, created, claim} {
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.ErrorIs(t, file.WriteAll([]byte("STALE")), syscall.EIO)
		require.ErrorIs(t, file.Close(), syscall.EIO)
	}
	// The host has a new lease without a remount, but the process that lost a lock stays fenced.
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("after", []byte("new lease")) })
	require.ErrorIs(t, sidecarHolder.Rename("x.tmp", "x"), syscall.EIO)
	require.ErrorIs(t, sidecarHolder.WriteFile("x", []byte("STALE")), syscall.EIO)
	require.ErrorIs(t, sidecarHolder.Unlink("x"), syscall.EIO)
	_ = sidecar.Close()
	f.WaitUntil(func() error { return sidecarHolder.Unlink("x.tmp") })

	f.WaitForTree(e2e.Tree{"claim": "object", "journal": "base", "x": "successor", "x.lock": "base", "after": "new lease"})
	for key, bodies := range f.ReadAllVersions() {
		for _, body := range bodies {
			require.NotContains(t, body, "STALE", key)
		}
	}
}

// flock(1) takes the lock in one process, and its children do the writing.
func TestChildOfPausedLockHolderIsFenced(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	signalPath := t.TempDir() + "/resumed"
	criticalSection := "printf outdated > $name.tmp; until [ -e " + signalPath +
		" ]; do sleep 0.1; done; mv $name.tmp $name"
	scripts := map[string]string{
		"command":    "export name=command; flock $name.lock sh -ec '" + criticalSection + "'",
		"descriptor": "name=descriptor; exec 9> $name.lock; flock 9; " + criticalSection,
	}
	results := map[string]chan error{}
	for name, script := range scripts {
		result := make(chan error, 1)
		results[name] = result
		go func() {
			_, err := f.Hosts[0].TryScript(script)
			result <- err
		}()
		f.WaitForObject(name+".tmp", "outdated")
	}
	f.Cluster.Hosts[0].Pause()
	for name := range scripts {
		f.Hosts[1].RunScript("flock " + name + ".lock sh -c 'printf successor > " + name + "'")
	}
	f.Cluster.Hosts[0].Resume()
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("after", []byte("new lease")) })
	require.NoError(t, os.WriteFile(signalPath, nil, 0o600))
	for name, result := range results {
		require.ErrorContains(t, <-result, "Input/output error", name)
		f.Hosts[1].RequireContent(name, "successor")
	}
}

func TestSharedLockOfKilledHostExpires(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	for _, kind := range fileagent.LockKinds {
		f.Hosts[0].MustWriteFile(string(kind), "base")
		require.NoError(t, f.Hosts[0].OpenFile(string(kind), os.O_RDONLY).Lock(fileagent.Lock{Kind: kind, IsShared: true}))
	}
	f.Cluster.Hosts[0].Kill()
	for _, kind := range fileagent.LockKinds {
		require.NoError(t, f.Hosts[1].OpenFile(string(kind), os.O_RDWR).Lock(fileagent.Lock{Kind: kind}))
	}
}

func TestTemporaryFileLosesToPutAfterItsHostWasFenced(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	f.Hosts[0].MustWriteFile("scan.tmp", "file")
	f.Hosts[0].MustWriteFile("lock", "base")
	require.NoError(t, f.StartProcess(0).OpenFile("lock", os.O_RDWR).Lock(e2e.ExclusiveFlock))
	f.ImportObject("scan.pdf", "object")

	f.Cluster.Hosts[0].Pause()
	// Granted once the lease has expired.
	require.NoError(t, f.Hosts[1].OpenFile("lock", os.O_RDWR).Lock(e2e.ExclusiveFlock))
	f.Cluster.Hosts[0].Resume()
	f.WaitUntil(func() error { return f.Hosts[0].Rename("scan.tmp", "scan.pdf") })
	f.WaitForTree(e2e.Tree{"lock": "base", "scan.pdf": "object", "scan.conflict.pdf": "file"})
}

func TestHolderThatWasGrantedAfterCloseOfAnotherDescriptorIsFenced(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("printf index > x.idx; printf old > x.dat")
	index, firstByte := f.Hosts[1].OpenFile("x.idx", os.O_RDWR), fileagent.Lock{Kind: fileagent.POSIX, Length: 1}
	require.NoError(t, index.Lock(firstByte))
	script := f.StartSuspendedScript(e2e.FormatPython(`
import errno
index = os.open("x.idx", os.O_RDWR)
thread = threading.Thread(target=fcntl.lockf, args=[index, fcntl.LOCK_EX, 1, 0])
thread.start()
suspend()
second = os.open("x.idx", os.O_RDWR)
fcntl.lockf(second, fcntl.LOCK_EX, 1, 4)
os.close(second)
os.symlink("second", "closed")
thread.join()
os.symlink("index", "granted")
while os.path.isdir(os.environ["signals"]) and not os.path.exists(os.environ["signals"] + "/expired"):
    time.sleep(0.05)
try:
    os.unlink("x.dat")
except OSError as error:
    assert error.errno == errno.EIO, error`))
	f.WaitForLockWaiters(1)
	result := make(chan error, 1)
	go func() { result <- script.FinishScript() }()
	f.WaitForObject("closed", "second")
	require.NoError(t, index.Unlock(firstByte))
	f.WaitForObject("granted", "index")
	f.ExpireLease(func() { require.NoError(t, index.Lock(firstByte)) })
	require.NoError(t, os.WriteFile(script.SignalDirectory+"/expired", nil, 0o600))
	require.NoError(t, <-result)
	f.Hosts[1].RequireContent("x.dat", "old")
}

func TestRestartedMountFencesTheHoldersOfEarlierLocks(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	holder, creator, bystander, mount := f.StartProcess(0), f.StartProcess(0), f.Hosts[0], f.Cluster.Hosts[0]
	document := filepath.Join(holder.Directory, "doc") // The working directories stay on the first mount.
	bystander.MustWriteFile(document, "base")
	bystander.OpenFile(document, os.O_RDWR)
	lock, name := holder.OpenFile("lock", os.O_RDWR|os.O_CREATE), creator.OpenFile("name", e2e.ExclusiveCreateFlags)
	require.NoError(t, lock.Lock(e2e.ExclusiveFlock))
	script := f.StartSuspendedScript(`flock --close script.lock bash -c 'suspend; printf stale > ` + document + `'`)
	for _, endMount := range []func(){mount.Kill, mount.Stop} {
		endMount()
		require.NoError(t, mount.Restart(t.Context()))
		require.ErrorIs(t, holder.WriteFile(document, []byte("stale")), syscall.EIO)
		require.ErrorIs(t, creator.Unlink(document), syscall.EIO)
		bystander.MustWriteFile(document, "bystander")
	}
	require.ErrorContains(t, script.FinishScript(), "Input/output error")
	bystander.RequireContent(document, "bystander")
	_, _ = lock.Close(), name.Close() // The first mount cannot answer.
	holder.MustWriteFile(document, "closed")
	require.NoError(t, creator.Unlink(document))
}
