package nfs

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// In each of these, a program that relies on the present result sends the same requests.

func TestUnlockDoesNotPublishTheEditOfAnotherProcess(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	holder := f.mountHost(0)
	holder.runSource(defineOpens + `
		lock = open_rewrite("lock")
		fcntl.flock(lock, fcntl.LOCK_EX)`)
	holder.startProcess().runSource(defineOpens + `
		write_synced(os.open("report", os.O_RDWR), b"h")`)
	holder.runSource(`fcntl.flock(lock, fcntl.LOCK_UN)`)
	devclustertest.ExpectViolation(t, "unlock by another process", f.checkContent("report", "old"))
}

func TestRewriteByFtruncateBesideALoggerIsPublishedWhole(t *testing.T) {
	f, h := newLogFixture(t)
	h.runSource(`
		job = os.open("log", os.O_WRONLY | os.O_CREAT)
		os.ftruncate(job, 0)
		write_synced(job, b"half")`)
	devclustertest.ExpectViolation(t, "rewrite beside a logger", f.checkContent("log", "old,a,"))
}

func TestTwoWritersOfANewFileWithoutTruncationDoNotMix(t *testing.T) {
	f := newFixture(t)
	f.mountHost(2).runSource(`
		first, second = (os.open("report", os.O_WRONLY | os.O_CREAT) for _ in range(2))
		os.write(first, b"aaaaaaaa")
		os.write(second, b"bbbb")
		get_errno(os.close, first), get_errno(os.close, second)`)
	devclustertest.ExpectViolation(t, "writers of a new file", f.checkContent("report", "aaaaaaaa"))
}
