package fuse

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// sharedOpensPrelude has the helpers of the programs below. local has shared opens, and remote does not.
const sharedOpensPrelude = e2e.PathDescriptorPrelude + `
import select, subprocess

def lock_other_file():
    descriptor = os.open(local + "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor

def wait_until(is_met):
    deadline = time.monotonic() + 60
    while not is_met():
        assert time.monotonic() < deadline, "the condition was not met within 60 s"
        time.sleep(0.01)

def list_names():
    return sorted(os.listdir(remote))
`

var sharedOpensPrograms = map[string]string{
	"OpensShareOneDraft": `
write_file(path, b"....")
run_first("descriptor = os.open(path, os.O_RDWR)")
run_second("descriptor = os.open(path, os.O_WRONLY)")
reader = os.open(path, os.O_RDONLY)
require_equal(os.pread(reader, 9, 0), b"....")
run_first("os.pwrite(descriptor, b'A', 0)")
run_second("os.pwrite(descriptor, b'BB', 3)")
require_equal([os.pread(reader, 9, 0), os.fstat(reader).st_size, read_file(path)], [b"A..BB", 5, b"A..BB"])
require_equal(read_file(remote + "claim"), b"....")
os.fsync(reader)
require_equal([read_file(remote + "claim"), list_names()], [b"A..BB", ["claim"]])`,

	"StatShowsAnotherHostsEditOfAnOpenFile": `
write_file(path, b"AAAA")
reader = os.open(path, os.O_RDONLY)
require_equal(os.pread(reader, 9, 0), b"AAAA")
write_file(remote + "claim", b"BBBBBB", 0)
require_equal(os.stat(path).st_size, 6)
require_equal([os.stat(path).st_mtime_ns, read_file(path)], [os.stat(remote + "claim").st_mtime_ns, b"BBBBBB"])`,

	"OpenJoinsAHandleThatALockHasRefreshed": `
write_file(path, b"AAAA")
first = os.open(path, os.O_RDWR)
write_file(remote + "claim", b"B", 0)
os.stat(path)
lock_other_file()
run_second("descriptor = os.open(path, os.O_RDWR)")
os.pwrite(first, b"S", 1)
run_second("require_equal(os.pread(descriptor, 9, 0), b'BSAA'); os.pwrite(descriptor, b'T', 2); os.fsync(descriptor)")
os.fsync(first)
require_equal([read_file(remote + "claim"), list_names()], [b"BSTA", ["claim", "lock"]])`,

	"OpenJoinsAHandleAcrossAnotherHostsEdit": `
write_file(path, b"AAAA")
first = os.open(path, os.O_RDWR)
os.pread(first, 9, 0)
write_file(remote + "claim", b"B", 0)
run_second("descriptor = os.open(path, os.O_RDWR)")
os.pwrite(first, b"S", 1)
run_second("require_equal(os.pread(descriptor, 9, 0), b'BSAA'); os.pwrite(descriptor, b'T', 2); os.fsync(descriptor)")
os.fsync(first)
require_equal([read_file(remote + "claim"), list_names()], [b"BSTA", ["claim"]])`,

	"OpenJoinsADirtyHandleAcrossAnotherHostsLockedEdit": `
write_file(path, b"AAAA")
first = os.open(path, os.O_RDWR)
os.pwrite(first, b"S", 1)
holder = os.open(remote + "claim", os.O_RDWR)
fcntl.lockf(holder, fcntl.LOCK_EX)
os.pwrite(holder, b"B", 0)
os.close(holder)
run_second("descriptor = os.open(path, os.O_RDWR)")
run_second("require_equal(os.pread(descriptor, 9, 0), b'BSAA'); os.pwrite(descriptor, b'T', 2); os.fsync(descriptor)")
os.fsync(first)
require_equal([read_file(remote + "claim"), list_names()], [b"BSTA", ["claim"]])`,

	"UnlockEndsTheTruncationOfAnEmptyFile": `
write_file(local + "saved", b"")
for name in ("saved", "created"):
    lock = lock_other_file()
    queue = os.open(local + name, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    fcntl.flock(lock, fcntl.LOCK_UN)
    write_file(remote + name, b"other", 0)
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.pwrite(queue, b"O", 0)
    fcntl.flock(lock, fcntl.LOCK_UN)
    require_equal(read_file(remote + name), b"Other")
require_equal(list_names(), ["created", "lock", "saved"])`,

	"OtherHostsSeeWholeSaves": `
write_file(path, b"old content")
writer = os.open(path, os.O_WRONLY | os.O_TRUNC)
os.write(writer, b"first half, ")
require_equal(read_file(path), b"first half, ")
run_first("os.close(os.open(path, os.O_RDWR))")
require_equal(read_file(remote + "claim"), b"old content")
os.write(writer, b"second half")
os.close(writer)
require_equal(read_file(remote + "claim"), b"first half, second half")`,

	"LastWriterPublishesWhileAReaderStays": `
write_file(path, b"old")
reader = os.open(path, os.O_RDONLY)
os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
require_equal(os.pread(reader, 9, 0), b"")
wait_until(lambda: read_file(remote + "claim") == b"")
os.truncate(path, 2)
require_equal([os.pread(reader, 9, 0), read_file(remote + "claim")], [b"\0\0"] * 2)`,

	"TruncatorPublishesWhileAnIdleWriterStays": `
write_file(path, b"old")
logger = os.open(path, os.O_WRONLY | os.O_APPEND)
run_first("descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)")
run_second("os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))")
require_equal([read_file(path), read_file(remote + "claim")], [b"", b"old"])
run_first("os.close(descriptor)")
wait_until(lambda: read_file(remote + "claim") == b"")
os.write(logger, b"new")
os.close(logger)
require_equal([read_file(remote + "claim"), list_names()], [b"new", ["claim"]])`,

	"TruncatorPublishesWhileItKeepsAnotherOpen": `
write_file(path, b"old")
logger = os.open(path, os.O_WRONLY | os.O_APPEND)
os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
wait_until(lambda: read_file(remote + "claim") == b"")
inherited = os.open(path, os.O_WRONLY)
join_processes([start_process(os.ftruncate, inherited, 1)])
os.close(inherited)
wait_until(lambda: read_file(remote + "claim") == b"\0")`,

	"RewriteOnAnotherHostTearsNoUnlockedRead": `
write_file(path, b"A" * 300_000)
reader = os.open(path, os.O_RDONLY)
write_file(remote + "claim", b"B" * 200_000)
require_equal([read_file(path), os.pread(reader, 1 << 20, 0)], [b"B" * 200_000, b"A" * 300_000])`,

	"EditThatLosesToAnotherHostFails": `
write_file(path, b"..")
writer, other = os.open(path, os.O_RDWR), os.open(remote + "claim", os.O_RDWR)
os.pwrite(writer, b"A", 0)
os.pwrite(other, b"B", 1)
os.close(other)
require_eio(lambda: os.fsync(writer))
require_equal([read_file(local + name) for name in list_names()], [b".B", b"A."])`,

	"MappingsAreCoherent": `
write_file(path, b"old")
first, second = (mmap.mmap(os.open(path, os.O_RDWR), 3) for _ in range(2))
viewer = mmap.mmap(os.open(path, os.O_RDONLY), 3, access=mmap.ACCESS_READ)
first[:] = b"new"
require_equal([second[:], viewer[:], read_file(path)], [b"new"] * 3)
os.pwrite(os.open(path, os.O_WRONLY), b"o", 1)
require_equal([first[:], viewer[:]], [b"now"] * 2)
first.flush()
require_equal(read_file(remote + "claim"), b"now")`,

	"AnyLockRefreshesAResidentPage": `
write_file(remote + "claim", b"old")
mapping = mmap.mmap(os.open(path, os.O_RDONLY), 3, access=mmap.ACCESS_READ)
require_equal(mapping[:], b"old")
write_file(remote + "claim", b"new")
run_first("fcntl.flock(os.open(local + 'lock', os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)")
require_equal(mapping[:], b"new")`,

	"AnyLockRefreshesTheSizeForSendfile": `
write_file(remote + "claim", b"")
descriptor = os.open(path, os.O_RDWR)
for content in b"a longer one", b"new":
    write_file(remote + "claim", content)
    lock = lock_other_file()
    require_equal(send_file(descriptor), content)
    os.close(lock)`,

	"AnyUnlockSavesWritesAndStores": `
write_file(path, b"..")
write_file(local + "mapped", b"..")
run_first("descriptor, mapping = os.open(path, os.O_RDWR), mmap.mmap(os.open(local + 'mapped', os.O_RDWR), 2)")
for record, unlock in (b"AA", lambda lock: fcntl.flock(lock, fcntl.LOCK_UN)), (b"BB", os.close):
    lock = lock_other_file()
    run_first(f"os.pwrite(descriptor, {record}, 0); mapping[:] = {record}")
    unlock(lock)
    with open(remote + "lock") as next_holder:
        fcntl.flock(next_holder, fcntl.LOCK_EX)
        require_equal([read_file(remote + "claim"), read_file(remote + "mapped")], [record] * 2)`,

	"KillOfOneWriterKeepsTheCommitsOfAnother": `
write_file(path, b"..")
survivor = os.open(path, os.O_RDWR)
os.waitpid(start_process(lambda: (os.pwrite(os.open(path, os.O_RDWR), b"A", 0), os.kill(os.getpid(), 9))), 0)
os.pwrite(survivor, b"B", 1)
os.fsync(survivor)
require_equal([read_file(remote + "claim"), list_names()], [b"AB", ["claim"]])`,

	"KillOfTheOnlyUserKeepsThePreviousRevision": `
write_file(path, b"old")
os.waitpid(start_process(lambda: (os.pwrite(os.open(path, os.O_RDWR), b"n", 0), os.kill(os.getpid(), 9))), 0)
require_equal([read_file(path), read_file(remote + "claim")], [b"old"] * 2)`,

	"HardLinksShareTheDraft": `
write_file(path, b"old")
os.link(path, local + "link")
os.pwrite(os.open(path, os.O_RDWR), b"new", 0)
require_equal(read_file(local + "link"), b"new")`,

	"WatchSeesAnotherOpen": `
IN_MODIFY, libc = 2, ctypes.CDLL(None)
write_file(path, b"line")
descriptor, watcher = os.open(path, os.O_RDONLY), libc.inotify_init1(0)
assert libc.inotify_add_watch(watcher, path.encode(), IN_MODIFY) >= 0
write_file(path, b"line", os.O_APPEND)
assert select.select([watcher], [], [], 0)[0]`,

	"WriteLeaseSeesAnotherOpen": `
write_file(path, b"content")
descriptors = [os.open(path, os.O_RDWR) for _ in range(2)]
try:
    fcntl.fcntl(descriptors[1], fcntl.F_SETLEASE, fcntl.F_WRLCK)
    assert False, "the lease was granted"
except BlockingIOError:
    pass`,

	"PathDescriptorKeepsItsNameAndReopensAnUnlinkedFile": `
write_file(path, b"content")
descriptor, reference = os.open(path, os.O_RDWR), os.open(path, os.O_PATH)
run_first("read_file(path)")
require_equal(os.readlink(f"/proc/self/fd/{reference}"), path)
os.unlink(path)
require_equal(os.read(reopen_reference(os.O_RDONLY), 9), b"content")`,

	"StoreAndWriteOfTwoDescriptorsMakeNoCopy": `
write_file(path, b"...")
header, record = os.open(path, os.O_RDWR), os.open(path, os.O_RDWR)
mapping, lock = mmap.mmap(header, 1), lock_other_file()
mapping[:] = b"H"
ctypes.CDLL(None).syncfs(header)
os.pwrite(record, b"R", 2)
os.close(record)
mapping.flush()
require_equal([read_file(remote + "claim"), list_names()], [b"H.R", ["claim", "lock"]])`,
}

// These scripts need a mount namespace. $volume is the test's directory, and the working directory is local.
var sharedOpensScripts = map[string]string{
	"OpensKeepAMask": `echo shared > $volume/settings; echo private > override; mkdir container
		mount --bind $volume container; mount --bind override container/settings
		exec 5< $volume/settings 6<> $volume/settings; echo rewritten > $volume/settings
		[ "$(cat container/settings)" = private ]`,
	"Overlayfs": `mkdir $volume/etc upper work merged; echo lower > $volume/etc/settings; cp /bin/cat $volume/
		mount -t overlay overlay -o lowerdir=$volume,upperdir=upper,workdir=work merged
		exec 5< merged/etc/settings 6< $volume/etc/settings
		[ "$(merged/cat merged/etc/settings)" = lower ]; echo upper >> merged/etc/settings
		[ "$(cat merged/etc/settings $volume/etc/settings)" = "$(printf "lower\nupper\nlower")" ]
		rm merged/cat; [ "$(ls merged)" = etc ]`,
}

// runInMountNamespace runs a bash script in a local directory. $volume and $remote are the test's directory on
// two hosts.
func runInMountNamespace(f *e2e.Fixture, script string) string {
	e2e.SkipUnlessRoot(f.T)
	return f.Hosts[0].RunScript("export volume=$PWD remote=" + f.Hosts[1].Directory + "; cd " + f.T.TempDir() +
		"; unshare --mount bash -eux <<'END'\n" + script + "\nEND")
}

func TestSharedOpens(t *testing.T) {
	cluster := e2e.StartPrivateCluster(t, devcluster.Config{GatewayArgs: e2e.LongLease}).Cluster
	host, err := cluster.AddHost(t.Context(), "--shared-opens")
	require.NoError(t, err)
	runTest := func(name string, test func(*e2e.Fixture)) {
		t.Run(name, func(t *testing.T) {
			f := e2e.NewFixture(t, cluster)
			f.Hosts[0] = f.StartProcessOnMount(host.MountPath)
			test(f)
		})
	}
	for name, program := range sharedOpensPrograms {
		runTest(name, func(f *e2e.Fixture) { f.RunPython(sharedOpensPrelude + program) })
	}
	for name, script := range sharedOpensScripts {
		runTest(name, func(f *e2e.Fixture) { runInMountNamespace(f, script) })
	}
	runTest("PutTearsNoRead", checkPutTearsNoSharedRead)
}

func TestSharedOpenOfAViewerIsNoReadByAnEditor(t *testing.T) {
	arguments := []string{"--shared-opens"}
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, MountArgs: arguments})
	for _, name := range []string{"joined", "opened"} {
		editor, viewer := f.StartProcess(0), f.StartProcess(0)
		f.ImportObject(name, "first")
		editor.RequireContent(name, "first")
		f.ImportObject(name, "second")
		if name == "opened" {
			editor.OpenFile(name, os.O_WRONLY)
		}
		e2e.RequireHandleContent(t, viewer.OpenFile(name, os.O_RDONLY), "second")
		editor.MustWriteFile(name, "first, edited")
	}
	f.WaitForTree(e2e.Tree{
		"joined": "first, edited", "joined.conflict": "second", "opened": "first, edited", "opened.conflict": "second",
	})
}

func checkPutTearsNoSharedRead(f *e2e.Fixture) {
	older, newer, host := e2e.GenerateContent(1, 3<<20), e2e.GenerateContent(2, 2<<20), f.Hosts[0]
	f.ImportObject("doc", older)
	reader, writer := host.OpenFile("doc", os.O_RDONLY), host.OpenFile("doc", os.O_RDWR)
	f.ImportObject("doc", newer)
	host.RequireContent("doc", newer)
	host.RunScript("flock lock true; flock doc true")
	require.NoError(f.T, writer.Lock(fileagent.Lock{}))
	e2e.RequireHandleContent(f.T, reader, older)
	require.NoError(f.T, errors.Join(writer.WriteAll([]byte("edit")), writer.Close()))
	f.WaitForTree(e2e.Tree{"doc": newer, "doc.conflict": "edit" + older[4:], "lock": ""})
}

// The stat makes a second kernel inode, because the open file is outdated until the lock.
func TestSharedOpenUsesThePagesOfAHandleThatALockHasRefreshed(t *testing.T) {
	arguments := []string{"--shared-opens"}
	e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, MountArgs: arguments}).RunPython(`
for name, flags, access in ("written", os.O_RDWR, mmap.ACCESS_WRITE), ("read", os.O_RDONLY, mmap.ACCESS_READ):
    write_file(remote + name, b"aa")
    first = mmap.mmap(os.open(local + name, flags), 2, access=access)
    write_file(remote + name, b"b", 0)
    os.stat(local + name)
    fcntl.flock(os.open(local + name + ".lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    require_equal(first[:], b"ba")
    second = mmap.mmap(os.open(local + name, os.O_RDWR), 2)
    second[1:] = b"c"
    require_equal(first[:], b"bc")`)
}
