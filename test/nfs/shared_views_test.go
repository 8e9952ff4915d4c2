package nfs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnlockOfAnotherUserDoesNotPublishANewFile(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		set_user(1000)
		os.umask(0)
		scan = open_rewrite("scan")
		os.write(scan, b"half")`)
	h.startProcess().runSource(`
		set_user(1001)
		for flags, mode in (os.O_RDONLY, fcntl.LOCK_SH), (os.O_RDWR, fcntl.LOCK_EX):
			scan = os.open("scan", flags)
			fcntl.flock(scan, mode)
			assert_equal(os.read(scan, 10), b"half")
			fcntl.flock(scan, fcntl.LOCK_UN)
			os.close(scan)`)
	h.runSource(`run_shell("flock -s scan true")`)
	f.requireContent("scan", "")
	h.runSource(`os.write(scan, b" and rest"); os.close(scan)`)
	f.requireContent("scan", "half and rest")
}

func TestCreatorReadsWhatItsChildHasWrittenToATemporaryFile(t *testing.T) {
	f := newFixture(t)
	f.writeFile("source", "copied")
	f.mountHost(1).runSource(`
		temporary = os.open("temporary", os.O_RDWR | os.O_CREAT | os.O_EXCL)
		for script, expected in ("cp source", b"copied"), ("echo 2 >", b"2\n"), ("cp source", b"copied"):
			run_shell(script + " temporary")
			assert_equal(os.pread(temporary, 10, 0), expected)
		os.close(temporary)`)
	f.requireContent("temporary", "copied")
	require.Empty(t, f.listConflictCopies())
}

func TestConcurrentWritersOfATemporaryFileDoNotMix(t *testing.T) {
	f := newFixture(t)
	f.mountHost(2).runSource(defineOpens + `
		temporary = os.open("temporary", os.O_RDWR | os.O_CREAT | os.O_EXCL)
		first, second = open_rewrite("temporary"), open_rewrite("temporary")
		os.write(first, b"aaaaaaaa")
		os.write(second, b"bbbb")
		for descriptor in first, temporary, second:
			get_errno(os.close, descriptor)`)
	f.requireContent("temporary", "aaaaaaaa")
	f.waitForConflictCopy("bbbb")
}

func TestAppendsOfSeveralHostsMergeUnderALockFile(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	f.writeFile("log", "old,")
	hosts, expected := []*host{f.mountHost(0), f.mountHost(1)}, "old,"
	for _, h := range hosts {
		h.runSource(defineOpens + `
		lock, log = os.open("lock", os.O_RDWR), open_log("log")`)
	}
	for turn := range 6 {
		hosts[turn%2].runSource(fmt.Sprintf(`
		fcntl.flock(lock, fcntl.LOCK_EX)
		write_synced(log, b"%d,")
		fcntl.flock(lock, fcntl.LOCK_UN)`, turn))
		expected += fmt.Sprintf("%d,", turn)
	}
	f.requireContent("log", expected)
	require.Empty(t, f.listConflictCopies())
}

// In cluster version 4 the stored end of a view has no mark, so it equals the snapshot of this idle one.
func TestReclaimedAppenderFollowsOtherAppends(t *testing.T) {
	f, h := newLogFixture(t)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`write_synced(log, b"b,")`)
	f.appendBytes("log", "other,")
	h.runSource(`write_synced(log, b"c,")`)
	f.requireContent("log", "old,a,b,other,c,")
}

// Linux sends no SETATTR for the O_TRUNC of an empty file, and after a stat it opens by handle.
func TestReadWriteRewriteOfAnEmptyFileIsPublishedWhole(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		os.stat("report")
		report = os.open("report", os.O_RDWR | os.O_TRUNC | os.O_CREAT)
		write_synced(report, b"half")`)
	f.requireContent("report", "")
	h.runSource(`os.write(report, b" and rest"); os.close(report)`)
	f.requireContent("report", "half and rest")
}

func TestReadWriteAppenderOfAnEmptyFileIsPublishedAtOnce(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "")
	f.mountHost(0).runSource(defineOpens + `
		write_synced(os.open("log", os.O_RDWR | os.O_APPEND), b"a,")`)
	f.requireContent("log", "a,")
}

// SQLite takes one lock for all connections of a process, so that lock must refresh each of their descriptors.
func TestReadOnlyConnectionsOfOneProcessFollowOneLock(t *testing.T) {
	f := newFixture(t)
	update := func(statement string) {
		f.runLocalSource("import sqlite3", fmt.Sprintf(`
		sqlite3.connect("claims.db", isolation_level=None).execute(%q)`, statement))
	}
	update("create table counter as select 1 as value")
	h := f.mountHost(0)
	h.runSource(`
		import sqlite3
		first, second = (sqlite3.connect("file:claims.db?mode=ro", uri=True, isolation_level=None) for _ in range(2))
		def read_value(connection): return connection.execute("select value from counter").fetchall()[0][0]
		assert_equal((read_value(first), read_value(second)), (1, 1))`)
	update("update counter set value = 2")
	h.runSource(`first.execute("begin"); assert_equal((read_value(first), read_value(second)), (2, 2))`)
}

func TestReadWriteRewritesOfOneHostDoNotMix(t *testing.T) {
	f := newFixture(t)
	f.writeFile("saved", "old")
	f.writeFile("empty", "")
	h := f.mountHost(1)
	for _, name := range []string{"saved", "empty", "new"} {
		h.runSource(fmt.Sprintf(`
		first, second = (os.open(%q, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for _ in range(2))
		os.write(first, b"aaaaaaaa")
		os.write(second, b"bbbb")
		os.close(first)
		get_errno(os.close, second)`, name))
		f.requireContent(name, "aaaaaaaa")
	}
	require.Len(t, f.listConflictCopies(), 3)
}

func TestLoggerContinuesDuringTheUnlockedEditOfAnotherUser(t *testing.T) {
	f, h := newLogFixture(t)
	editor := h.startProcess()
	editor.runSource(defineOpens + `
		set_user(1000)
		editor = os.open("log", os.O_RDWR)
		os.pread(editor, 1, 0)
		write_synced(editor, b"N")`)
	h.runSource(`write_synced(log, b"b,")`)
	editor.runSource(`os.close(editor)`)
	f.requireContent("log", "Nld,a,b,")
}

// The first write is still cached when the second rewrite is published, unless a lookup has flushed it.
func TestTwoRewritesOfAnEmptyFileAfterAReadDoNotMix(t *testing.T) {
	f := newFixture(t)
	f.writeFile("state", "")
	syncError := f.mountHost(0).runSource(`
		read_file("state")
		first = os.open("state", os.O_RDWR | os.O_TRUNC)
		os.write(first, b"first,")
		write_file("state", "second,")
		print(get_errno(os.fsync, first))
		get_errno(os.close, first)`)
	f.requireContent("state", "second,")
	if syncError == "EIO" {
		f.waitForConflictCopy("first,")
	}
}

func TestReadWriteLoggerWithCreateFollowsARewriteOfItsEmptyLog(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "")
	f.mountHost(1).runSource(defineOpens + `
		log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
		write_file("log", "header,")
		write_synced(log, b"a,")`)
	f.requireContent("log", "header,a,")
}
