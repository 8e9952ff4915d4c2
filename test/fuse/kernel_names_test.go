package fuse

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestOneHostWinsTheRenameOfADirectory(t *testing.T) {
	t.Parallel()
	for name, preparation := range map[string]string{
		"new target":    "",
		"cached target": `os.mkdir(remote + target); os.stat(local + target); os.rmdir(remote + target)`,
	} {
		t.Run(name, func(t *testing.T) {
			e2e.StartDistantCluster(t).RunPython(`
def claim_job(directory, delay):
    time.sleep(delay)
    try:
        os.rename(directory + source, directory + target)
        winners.append(directory)
    except FileNotFoundError:
        pass

for index in range(200):
    source, target, winners = f"job{index}", f"job{index}.claimed", []
    os.mkdir(remote + source)
    ` + preparation + `
    run_threads(lambda: claim_job(remote, 0), lambda: claim_job(local, random.random() * 0.02))
    require_equal(len(winners), 1)`)
		})
	}
}

func TestOldPathEndsWithTheRenameOfADirectoryThatThisHostChanges(t *testing.T) {
	e2e.StartDistantCluster(t).RunPython(`
def call_repeatedly(function):
    while not is_finished[0]:
        try:
            function(f"{local}claim{current[0]}")
        except FileNotFoundError:
            pass

is_finished, current = mmap.mmap(-1, 1), mmap.mmap(-1, 1)
os.mkdir(remote + "claim0")
write_file(remote + "claim0/document", b"content")
callers = [start_process(call_repeatedly, function) for function in (os.utime, os.stat)]
try:
    for index in range(40):
        current[0] = index
        read_file(f"{local}claim{index}/document")
        time.sleep(0.02)
        os.rename(f"{remote}claim{index}", f"{remote}claim{index + 1}")
        require_equal(os.path.exists(f"{local}claim{index}/document"), False)
finally:
    is_finished[0] = 1
join_processes(callers)`)
}

func TestReopenAfterLookupReturnsTheNewestRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(remote + "document", b"initial")
for index in range(50):
    descriptor = os.open(local + "document", os.O_PATH)
    write_file(remote + "document", b"%7d" % index)
    require_equal(read_file(f"/proc/self/fd/{descriptor}"), b"%7d" % index)
    os.close(descriptor)`)
}

func TestOpenOfALogSucceedsDuringItsRotation(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def append_lines():
    while not is_finished[0]:
        write_file(local + "log", b"line\n", os.O_APPEND)

is_finished = mmap.mmap(-1, 1)
appenders = [start_process(append_lines) for _ in range(4)]
try:
    for index in range(300):
        time.sleep(0.01)
        if os.path.exists(remote + "log"):
            os.rename(remote + "log", f"{remote}log.{index}")
finally:
    is_finished[0] = 1
join_processes(appenders)`)
}

func TestAttributeCallsSucceedWhileAnotherHostReplacesTheFile(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def replace_document():
    write_file(remote + "temporary", b"content")
    os.setxattr(remote + "temporary", "user.kind", b"scan")
    os.rename(remote + "temporary", remote + "document")

def replace_repeatedly():
    while not is_finished[0]:
        replace_document()

is_finished = mmap.mmap(-1, 1)
replace_document()
replacer = start_process(replace_repeatedly)
try:
    for _ in range(300):
        os.chmod(local + "document", 0o644)
        os.utime(local + "document")
        os.setxattr(local + "document", "user.state", b"seen")
        require_equal(os.getxattr(local + "document", "user.kind"), b"scan")
finally:
    is_finished[0] = 1
join_processes([replacer])`)
}

func TestFchmodFollowsADirectoryToAnotherParent(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
for index in range(20):
    os.mkdir(local + "claim")
    descriptor = os.open(local + "claim", os.O_DIRECTORY)
    os.mkdir(f"{remote}closed{index}")
    os.rename(remote + "claim", f"{remote}closed{index}/claim")
    os.fchmod(descriptor, 0o700)
    require_equal(stat.S_IMODE(os.stat(f"{remote}closed{index}/claim").st_mode), 0o700)
    os.close(descriptor)`)
}

func TestParentOfAWorkingDirectoryFollowsAnotherHostsMove(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
os.makedirs(remote + "claim0/scans/pages")
os.chdir(local + "claim0/scans/pages")
for index in range(1, 10):
    os.makedirs(f"{remote}claim{index}")
    write_file(f"{remote}claim{index - 1}/status", b"closed")
    os.rename(f"{remote}claim{index - 1}/scans", f"{remote}claim{index}/scans")
    write_file("../../status", b"open")
    require_equal([read_file(f"{remote}claim{index - offset}/status") for offset in (1, 0)], [b"closed", b"open"])
    require_equal(os.getcwd(), f"{local}claim{index}/scans/pages")`)
}

// raceDirectoryRenames requires one winner whenever two hosts call rename_directory(source, target), which returns 0 or
// a negative errno.
func raceDirectoryRenames(f *e2e.Fixture, definitions string) {
	f.T.Helper()
	f.RunPython(definitions + `
def claim_job(directory, delay):
    time.sleep(delay)
    results.append(rename_directory(f"{directory}job{index}", f"{directory}job{index}.claimed"))

for index in range(200):
    results = []
    os.mkdir(f"{remote}job{index}")
    run_threads(lambda: claim_job(remote, 0), lambda: claim_job(local, random.random() * 0.02))
    require_equal(sorted(results), [-errno.ENOENT, 0])`)
}

func TestOneRingWinsTheRenameOfADirectory(t *testing.T) {
	skipWithoutRings(t)
	raceDirectoryRenames(e2e.StartDistantCluster(t), ringDefinitions+`
def rename_directory(source, target):
    IORING_OP_RENAMEAT, AT_FDCWD = 35, -100
    source, target = (ctypes.create_string_buffer(path.encode()) for path in (source, target))
    return Ring().submit_request(IORING_OP_RENAMEAT, AT_FDCWD, ctypes.addressof(target), source,
        AT_FDCWD & 0xffffffff)`)
}

func TestExclusiveCreateFailsForNamesThatTheHostHasNotSeen(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[1].MustWriteFile("first", "")
	f.Hosts[0].RunScript("echo -n old > file; mkdir directory; ln -s absent symlink")
	for _, name := range []string{"file", "directory", "symlink", "file"} {
		_, err := f.Hosts[1].Open(name, e2e.ExclusiveCreateFlags)
		require.ErrorIs(t, err, syscall.EEXIST, name)
	}
	f.Hosts[1].RequireContent("file", "old")
}

func TestExclusiveCreateResolvesAnEarlierComponentWithTheSameName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[1].MustWriteFile("first", "")
	f.Hosts[0].RunScript("mkdir a b; ln -s b symlink")
	for path, resolvedPath := range map[string]string{"a/a": "a/a", "symlink/b": "b/b"} {
		require.NoError(t, f.Hosts[1].StartWrite(path, e2e.ExclusiveCreateFlags, "new").Close())
		f.Hosts[0].RequireContent(resolvedPath, "new")
	}
}
