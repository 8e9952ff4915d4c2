package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLocksExcludeOtherHostsAndHandOverTheLatestSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, kind := range fileagent.LockKinds {
		name := string(kind)
		f.Hosts[0].MustWriteFile(name, "old")
		holder, waiter := f.Hosts[0].OpenFile(name, os.O_RDWR), f.Hosts[1].OpenFile(name, os.O_RDWR)
		e2e.RequireHandleContent(t, waiter, "old")

		shared := fileagent.Lock{Kind: kind, IsShared: true, IsNonBlocking: true}
		require.NoError(t, errors.Join(holder.Lock(shared), waiter.Lock(shared), waiter.Unlock(shared)))
		require.ErrorIs(t, waiter.Lock(fileagent.Lock{Kind: kind, IsNonBlocking: true}), syscall.EAGAIN)
		require.NoError(t, holder.Lock(fileagent.Lock{Kind: kind}))
		require.ErrorIs(t, waiter.Lock(shared), syscall.EAGAIN)

		acquired := make(chan error, 1)
		go func() { acquired <- waiter.Lock(fileagent.Lock{Kind: kind}) }()
		require.NoError(t, errors.Join(holder.WriteAll([]byte("newer")), holder.Close()))
		require.NoError(t, <-acquired)
		e2e.RequireHandleContent(t, waiter, "newer")
	}
}

func TestLockDowngradeIsASave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("data", "old")
	file := f.Hosts[0].OpenFile("data", os.O_RDWR)
	require.NoError(t, errors.Join(file.Lock(fileagent.Lock{Kind: fileagent.POSIX}), file.WriteAll([]byte("new"))))
	require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsShared: true}))
	f.Hosts[1].RequireContent("data", "new")
}

func TestSavesOfDisjointLockedRangesMerge(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("table", "......")
	var files []*fileagent.File
	for index, host := range f.Hosts {
		file, offset := host.OpenFile("table", os.O_RDWR), int64(2*index)
		require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true, Offset: offset, Length: 2}))
		require.NoError(t, file.WriteRange(offset, []byte{byte('a' + index)}))
		files = append(files, file)
	}
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	f.WaitForTree(e2e.Tree{"table": "a.b.c."})
}

func TestLockSurvivesRenameImportAndObjectDelete(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir a b; printf file > a/old")
	holder := f.StartProcess(0).OpenFile("a/old", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	f.Hosts[1].RunScript("mv a/old b/new; mv b c; rmdir a")
	f.WaitForTree(e2e.Tree{"c/new": "file"})
	f.DeleteObject("c/new")
	f.WaitForTree(e2e.Tree{"c/": ""})
	f.ImportObject("c/new", "object")
	contender := f.Hosts[1].OpenFile("c/new", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(e2e.NonBlockingFlock), syscall.EAGAIN)
	require.NoError(t, holder.Unlock(e2e.ExclusiveFlock))
	require.NoError(t, contender.Lock(e2e.NonBlockingFlock))
}

func TestLockStaysUntilTruncationOfAnotherProcessIsPublished(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	holder, directories := f.AddHostWithShortTimeout(), f.CreateLedDirectories()
	successor, mount, path, lockPath := f.Hosts[0], f.Cluster.Hosts[1], directories[0]+"/doc", directories[2]+"/lock"
	successor.MustWriteFile(path, "old")
	successor.MustWriteFile(lockPath, "old")
	lock, successorLock := holder.OpenFile(lockPath, os.O_RDONLY), successor.OpenFile(lockPath, os.O_RDONLY)
	f.WaitUntil(func() error { return lock.Lock(e2e.ExclusiveFlock) })
	f.Hosts[0] = holder
	// The first close makes the truncation durable, so the last one returns without a request.
	truncation := f.StartSuspendedScript("exec 3> " + path + " 4>&3 4>&-; suspend")

	require.NoError(t, mount.SetBlockedPeers(t.Context(), f.Cluster.Gateways[:1], f.Cluster.Gateways[:1]))
	require.NoError(t, truncation.FinishScript())
	require.ErrorIs(t, lock.Unlock(e2e.ExclusiveFlock), syscall.EIO)
	require.ErrorIs(t, successorLock.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t,
		errors.Join(lock.Close(), mount.SetBlockedPeers(t.Context(), nil, nil), successorLock.Lock(e2e.ExclusiveFlock)))
	successor.RequireContent(path, "")
}

func TestUnlockOfRemovedFileLeavesNoChunkToPin(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript(e2e.FormatPython(`
import fcntl
writer, reader = os.open("scratch", os.O_RDWR | os.O_CREAT), os.open("scratch", os.O_RDONLY)
fcntl.flock(writer, fcntl.LOCK_EX)
os.unlink("scratch")
os.write(writer, b"content")
fcntl.flock(writer, fcntl.LOCK_UN)
time.sleep(21)  # The mount pins its chunks every 20 s.`))
	log, err := os.ReadFile(f.Cluster.Hosts[0].LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "shard 0")
}

// The mount refuses the first attempt of the stat with ESTALE, and the kernel repeats it. That is not a timeout.
func TestStatOfARenamedDirectoryKeepsLockedHandles(t *testing.T) {
	output := e2e.UseSharedCluster(t).RunPython(`
write_file(local + "locked", b"old")
locked = os.open(local + "locked", os.O_RDWR)
fcntl.flock(locked, fcntl.LOCK_EX)
os.pwrite(locked, b"n", 0)
for index in range(5):
    name = f"directory{index}"
    os.mkdir(remote + name)
    os.chdir(local + name)
    os.rename(remote + name, remote + name + "-renamed")
    os.stat(".")
os.pwrite(locked, b"ew", 1)
os.close(locked)
print(read_file(remote + "locked").decode())`)
	assert.Equal(t, "new", output)
}

func TestPOSIXLockAdvancesDescriptorsOfOtherOpeners(t *testing.T) {
	const increment = `
def increment(reader, writer):
    suspend()
    fcntl.lockf(writer, fcntl.LOCK_EX)
    os.pwrite(writer, b"%d" % (int(os.pread(reader, 1, 0)) + 1), 0)
    fcntl.lockf(writer, fcntl.LOCK_UN)
`
	for name, program := range map[string]string{
		"inherited": `
reader, writer = os.open("counter", os.O_RDONLY), os.open("counter", os.O_WRONLY)
if os.fork() == 0:
    increment(reader, writer)
else:
    sys.exit(os.wait()[1] != 0)`,
		"opener-exited": `
left, right = socket.socketpair()
if os.fork() == 0:
    socket.send_fds(left, [b"x"], [os.open("counter", os.O_RDONLY)])
    os._exit(0)
os.wait()
increment(socket.recv_fds(right, 1, 1)[1][0], os.open("counter", os.O_WRONLY))`,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[1].MustWriteFile("counter", "0")
			unrelated := f.Hosts[0].OpenFile("counter", os.O_RDONLY)
			script := f.StartSuspendedScript(e2e.FormatPython(increment + program))
			f.Hosts[1].MustWriteFile("counter", "5")
			require.NoError(t, script.FinishScript())
			f.Hosts[1].RequireContent("counter", "6")
			e2e.RequireHandleContent(t, unrelated, "0")
		})
	}
}
