package test

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// findViolation runs a Python program that must succeed, and compares its output with that of a correct mount.
func (f *fixture) findViolation(expected, program string) error {
	f.t.Helper()
	if actual := f.runPython(program); actual != expected {
		return fmt.Errorf("the program printed %q, expected %q", actual, expected)
	}
	return nil
}

func TestKnownResidentPageIsStaleUnderAnotherFilesLock(t *testing.T) {
	devclustertest.ExpectViolation(t, "locks/29", useSharedCluster(t).findViolation("new", `
write_file(remote + "table", b"old")
mapping = mmap.mmap(os.open(local + "table", os.O_RDWR), 3)
write_file(remote + "table", b"new")
fcntl.flock(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
run_threads(lambda: mapping[0])
print(mapping[:].decode())`))
}

func TestKnownSendfileAtTheOldEndMissesAnotherFilesLock(t *testing.T) {
	devclustertest.ExpectViolation(t, "mount/02 with a separate lock file", useSharedCluster(t).findViolation("new", `
write_file(remote + "table", b"")
descriptor = os.open(local + "table", os.O_RDWR)
write_file(remote + "table", b"new")
fcntl.flock(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
print(send_file(descriptor).decode())`))
}

// formatMovesDuringRenames returns a program that runs check, while another process runs renameDocument in a loop.
func formatMovesDuringRenames(renameDocument, check string) string {
	return `
def rename_repeatedly():
    while not is_finished[0]:
        for source, target in (("left", "right"), ("right", "left")):
            ` + renameDocument + `

def is_found_after_move():
    name = os.path.basename(tempfile.mkdtemp(dir=local + "inbox"))
    descriptor = os.open(f"{local}inbox/{name}", os.O_DIRECTORY)
    os.rename(f"{remote}inbox/{name}", f"{remote}done/{name}")
    try:
        os.stat(f"{local}done/{name}")
        return True
    except OSError as error:
        require_equal(error.errno, errno.ESTALE)
        return False
    finally:
        os.close(descriptor)

for name in ("inbox", "done", "left", "right"):
    os.mkdir(local + name)
directories = {name: os.open(local + name, os.O_DIRECTORY) for name in ("left", "right")}
write_file(local + "left/document", b"content")
is_finished = mmap.mmap(-1, 1)
renamer = start_process(rename_repeatedly)
try:
    ` + check + `
finally:
    is_finished[0] = 1
join_processes([renamer])`
}

// A caller that the scheduler delays can still get ESTALE, so a series may be repeated. Without the delay of renames, nearly every lookup fails.
func TestMovedDirectoryIsFoundDuringRenamesByPath(t *testing.T) {
	startDistantCluster(t).runPython(formatMovesDuringRenames(`os.rename(f"{local}{source}/document", f"{local}{target}/document")`,
		`assert any(all(is_found_after_move() for _ in range(8)) for _ in range(100))`))
}

func TestKnownMovedDirectoryIsStaleDuringAnotherRename(t *testing.T) {
	devclustertest.LogViolation(t, "known/01", startDistantCluster(t).findViolation("0", formatMovesDuringRenames(
		`os.rename("document", "document", src_dir_fd=directories[source], dst_dir_fd=directories[target])`,
		`print(sum(not is_found_after_move() for _ in range(20)))`)))
}

func TestKnownSecondOpenDetachesAMountOnTheFile(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	f.hosts[0].writeFile("settings", "shared")
	content := f.hosts[0].runScript(`volume=$PWD; cd ` + t.TempDir() + `; echo private > override; mkdir container
		unshare --mount bash -euc 'mount --bind "$0" container; mount --bind override container/settings
			exec 5< "$0/settings" 6< "$0/settings"; cat container/settings' "$volume"`)
	devclustertest.ExpectViolation(t, "known/03", compareContent("private", []byte(content)))
}
