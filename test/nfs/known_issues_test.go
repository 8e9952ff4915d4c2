package nfs

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// In most of these, a program that relies on the present result sends the same requests: see equal_requests_test.go.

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

// checkSource returns the exception of source.
func (p *process) checkSource(source string) error {
	_, err := p.trySource(source)
	return err
}

func TestLockDoesNotRefreshTheReaderOfAnotherProcess(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	reader := f.mountHost(0)
	locker := reader.startProcess()
	reader.runSource(`report = os.open("report", os.O_RDONLY); os.read(report, 1)`)
	locker.runSource(`report = os.open("report", os.O_RDONLY)`)
	f.writeFile("report", "NEW")
	locker.runSource(`fcntl.flock(report, fcntl.LOCK_SH)`)
	devclustertest.ExpectViolation(t, "lock by another process",
		compareContent("ld", []byte(reader.runSource(`print(os.read(report, 2).decode())`)), nil))
}

func TestRenameBeforeAFlushDoesNotEmptyTheObject(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	f.waitForObject("report", "old")
	f.mountHost(1).runSource(defineOpens + `
		report = open_rewrite("temporary")
		os.rename("temporary", "report")`)
	var violation error
	for deadline := time.Now().Add(timeout); violation == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		body, err := f.bucket.GetObject(t.Context(), "report", "")
		require.NoError(t, err)
		violation = compareContent("old", body, nil)
	}
	devclustertest.ExpectViolation(t, "rename before a flush", violation)
}

func TestNextHolderDoesNotReadAnEmptyFileBeforeItsUnflushedRewrite(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	f.writeFile("report", "")
	f.mountHost(2).runSource(defineOpens + `
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		report = open_rewrite("report")
		fcntl.flock(lock, fcntl.LOCK_UN)
		write_synced(report, b"new")`)
	devclustertest.ExpectViolation(t, "unflushed rewrite of an empty file", f.mountHost(1).checkSource(`
		fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
		assert get_errno(read_file, "report") or read_file("report") == "new"`))
}

func TestNextHolderReadsATruncationThatWasClosedBesideAnIdleOpen(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	f.writeFile("spool", "old")
	f.mountHost(0).runSource(`
		idle, lock = os.open("spool", os.O_RDWR), os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		open("spool", "w+").close()
		fcntl.flock(lock, fcntl.LOCK_UN)`)
	devclustertest.ExpectViolation(t, "closed truncation beside an idle open", f.mountHost(1).checkSource(`
		fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
		assert_equal(read_file("spool"), "")`))
}

func TestJobOpensAnOutputThatItHasBegunDuringTheLockOfAnotherProcess(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	f.writeFile("out", "old")
	job := f.mountHost(2)
	holder := job.startProcess()
	holder.runSource(`lock = os.open("lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)`)
	job.runSource(defineOpens + `
		out = open_rewrite("out")`)
	holder.runSource(`os.close(lock)`)
	job.runSource(`fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)`)
	devclustertest.ExpectViolation(t, "own output under a lock", job.checkSource(`read_file("out")`))
}

func TestReadWriteRewriteOfAnEmptyFileWithoutCreateIsPublishedWhole(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "")
	f.mountHost(0).runSource(defineOpens + `
		write_synced(os.open("report", os.O_RDWR | os.O_TRUNC), b"half")`)
	devclustertest.ExpectViolation(t, "rewrite of an empty file without O_CREAT", f.checkContent("report", ""))
}

func TestCloseOfAChildPublishesATemporaryFile(t *testing.T) {
	f := newFixture(t)
	f.mountHost(1).runSource(`
		temporary = os.open("temporary", os.O_RDWR | os.O_CREAT | os.O_EXCL)
		write_file("temporary", "new")`)
	devclustertest.ExpectViolation(t, "close beside the creator", f.checkContent("temporary", "new"))
}

func TestProcessDoesNotExcludeItselfThroughASecondOpen(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "old")
	h := f.mountHost(2)
	h.runSource(`
		reader = os.open("report", os.O_RDONLY)
		fcntl.lockf(reader, fcntl.LOCK_SH)
		writer = os.open("report", os.O_RDWR)`)
	devclustertest.ExpectViolation(t, "second open of a lock holder",
		h.checkSource(`fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)`))
}

func TestLockFileRefreshesAnOpenDescriptor(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	f.writeFile("report", "old")
	h := f.mountHost(0)
	h.runSource(`lock, report = os.open("lock", os.O_RDWR), os.open("report", os.O_RDWR)`)
	f.runLocalSource("import fcntl", `
		fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
		open("report", "r+").write("new")`)
	content := h.runSource(`fcntl.flock(lock, fcntl.LOCK_EX); print(os.read(report, 3).decode())`)
	devclustertest.ExpectViolation(t, "descriptor under a lock file", compareContent("new", []byte(content), nil))
}

// tail -F finds a truncation by the size of its descriptor, or by another inode number of the name.
func TestFollowerNoticesATruncation(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old records")
	h := f.mountWithOptions(1, mountOptions+",actimeo=0")
	h.runSource(`log = os.open("log", os.O_RDONLY); os.read(log, 100)`)
	f.writeFile("log", "new")
	devclustertest.ExpectViolation(t, "follower of a truncated log",
		h.checkSource(`assert os.fstat(log).st_size == 3 or os.fstat(log).st_ino != os.stat("log").st_ino`))
}

func TestHolderWritesLessThanItHasTruncatedByName(t *testing.T) {
	f := newFixture(t)
	f.writeFile("pid", "1234\n")
	f.mountHost(2).runSource(`run_shell("exec 9<>pid; flock -n 9; : >pid; echo 99 >&9; flock -u 9 || true")`)
	devclustertest.ExpectViolation(t, "shorter write after a truncation by name", f.checkContent("pid", "99\n"))
}

// loseLock takes the lock of the file "lock" from the process of h, which has its descriptor lock.
func (h *host) loseLock() {
	f := h.fixture
	h.runSource(`lock = os.open("lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)`)
	h.Pause()
	f.runLocalSource("import fcntl", `
		fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)`)
	h.Resume()
	h.runSource(`
		assert_equal(get_errno(write_file, "data", "stale"), "EIO")
		assert_equal(get_errno(os.read, lock, 1), "EIO")`)
}

func TestFenceEndsWithTheCloseOfTheHolderBesideAnIdleOpen(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "1")
	h := f.mountHost(0)
	h.startProcess().runSource(`idle = os.open("lock", os.O_RDWR)`)
	h.loseLock()
	h.runSource(`get_errno(os.close, lock)`)
	devclustertest.ExpectViolation(t, "fence beside an idle open", h.checkSource(`write_file("data", "new")`))
}

// sudo makes such a child of an unprivileged holder.
func TestHolderThatHasGainedPrivilegesIsFenced(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "1")
	h := f.mountHost(1)
	h.runSource(`os.seteuid(1000)`)
	h.loseLock()
	devclustertest.ExpectViolation(t, "holder under another user",
		h.checkSource(`os.seteuid(0); assert_equal(get_errno(write_file, "data", "stale"), "EIO")`))
}

// Linux sends no request between the grant and a cached write, and accepts no smaller size while it has that page.
func TestHolderThatWritesFirstFindsTheEndOfAShortenedFile(t *testing.T) {
	f := newFixture(t)
	f.writeFile("table", string(make([]byte, 5000)))
	h := f.mountHost(0)
	h.runSource(`table = os.open("table", os.O_RDWR)`)
	require.NoError(t, os.Truncate(f.getPath("table"), 8))
	size := h.runSource(`
		fcntl.lockf(table, fcntl.LOCK_EX)
		os.write(table, b"header")
		print(os.lseek(table, 0, os.SEEK_END))`)
	devclustertest.ExpectViolation(t, "size after a first write", compareContent("8", []byte(size), nil))
}

// The host writes the file. A second process opens it and a third looks it up, while the first one stalls.
func TestLastAttemptOfAStalledOpenSucceedsBesideAWriter(t *testing.T) {
	const stallDuration = 1500 * time.Millisecond
	f := newFixture(t)
	f.writeFile("scan", "first")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory, path := f.lookupPath(client, f.name), f.name+"/scan"
	_, err := client.OpenFile(ctx, directory, makeOpen("scan", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
	require.NoError(t, err)
	byHandle := nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_READ, Claim: &nfsv4.OpenClaim4_CLAIM_FH{}}
	_, err = client.OpenFile(ctx, f.lookupPath(client, path), byHandle)
	requireStatus(t, nfsv4.NFS4ERR_STALE, err)
	_, err = client.OpenFile(ctx, directory, makeOpen("scan", nfsv4.OPEN4_SHARE_ACCESS_READ))
	require.NoError(t, err)
	time.Sleep(stallDuration)
	if cached := f.lookupPath(client, path); bytes.Equal(cached, f.lookupPath(client, path)) {
		_, err = client.OpenFile(ctx, cached, byHandle)
	}
	devclustertest.ExpectViolation(t, "stalled open", err)
}

// findViolation returns the first error of checkFile, which gets the name of a new file with content at each attempt.
// It serves a bug that shows only within 1 s of a refused OPEN, which an attempt on a busy guest can exceed.
func (f *fixture) findViolation(content string, checkFile func(name string) error) (violation error) {
	const maxAttemptCount = 50
	for index := 0; violation == nil && index < maxAttemptCount; index++ {
		name := fmt.Sprintf("file%d", index)
		f.writeFile(name, content)
		violation = checkFile(name)
	}
	return violation
}

// rotateLog copies and truncates the file name, which has "old,", between two lines of the descriptor log that prelude
// opens. It fails unless the copy and the file have every line.
func (h *host) rotateLog(name, prelude string) error {
	copied := h.runSource(defineOpens + fmt.Sprintf(`
		name = %q
		%s
		os.write(log, b"before,")
		os.stat(name)
		print(read_file(name))
		truncator = os.open(name, os.O_WRONLY | os.O_CREAT)
		os.ftruncate(truncator, 0)
		os.close(truncator)
		write_synced(log, b"after,")
		os.close(log)`, name, prelude))
	remaining, err := os.ReadFile(h.fixture.getPath(name))
	require.NoError(h.fixture, err)
	return compareContent("old,before,after,", append([]byte(copied), remaining...), nil)
}

func TestCopyAndTruncationJustAfterAReadBesideTheLoggerKeepAnUnsyncedLine(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(1)
	violation := f.findViolation("old,", func(name string) error {
		return h.rotateLog(name, `log = open_log(name); read_file(name)`)
	})
	devclustertest.ExpectViolation(t, "copy and truncation after a read", violation)
}
