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

func TestKnownMovedDirectoryIsStaleDuringAnotherRename(t *testing.T) {
	devclustertest.LogViolation(t, "known/01", startDistantCluster(t).findViolation("0", `
def rename_repeatedly():
    while not is_finished[0]:
        os.rename(local + "left/document", local + "right/document")
        os.rename(local + "right/document", local + "left/document")

for name in ("inbox", "done", "left", "right"):
    os.mkdir(local + name)
write_file(local + "left/document", b"content")
is_finished, stale_count = mmap.mmap(-1, 1), 0
renamer = start_process(rename_repeatedly)
try:
    for index in range(20):
        os.mkdir(f"{local}inbox/{index}")
        os.open(f"{local}inbox/{index}", os.O_DIRECTORY)
        os.rename(f"{remote}inbox/{index}", f"{remote}done/{index}")
        try:
            os.stat(f"{local}done/{index}")
        except OSError as error:
            require_equal(error.errno, errno.ESTALE)
            stale_count += 1
finally:
    is_finished[0] = 1
join_processes([renamer])
print(stale_count)`))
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
