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
