package nfs

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

var logStepCount = flag.Int("log-steps", 15, "the steps of each program of TestAppendersAndALockedEditorLoseNoRecord")

// defineEdit follows defineOpens. edit_header takes the lock and overwrites the start of the file.
const defineEdit = `
		def edit_header(descriptor, data):
			fcntl.flock(descriptor, fcntl.LOCK_EX)
			os.pread(descriptor, 1, 0)
			os.pwrite(descriptor, data, 0)
			os.fsync(descriptor)`

func (f *fixture) appendBytes(name, data string) {
	f.Helper()
	file, err := os.OpenFile(f.getPath(name), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(f, err)
	_, err = file.WriteString(data)
	require.NoError(f, err)
	require.NoError(f, file.Close())
}

func TestAppendersOfAnyUserContinueDuringALockedEdit(t *testing.T) {
	f, h := newLogFixture(t)
	editor := h.startProcess()
	editor.runSource(defineOpens + defineEdit + `
		set_user(1000)
		editor = os.open("log", os.O_RDWR)
		edit_header(editor, b"N")`)
	h.runSource(`write_synced(log, b"b,")`)
	h.startProcess().runSource(defineOpens + `
		set_user(1001)
		log = open_log("log")
		write_synced(log, b"c,")
		os.close(log)`)
	h.runSource(`write_synced(log, b"d,")`)
	f.requireContent("log", "old,a,")
	editor.runSource(`fcntl.flock(editor, fcntl.LOCK_UN)`)
	f.requireContent("log", "Nld,a,b,c,d,")
	require.Empty(t, f.listConflictCopies())
}

func TestAppendFollowsTheBytesWithWhichALockedEditHasMerged(t *testing.T) {
	for name, test := range map[string]struct{ source, expected string }{
		"idle logger":             {"pass", "Nld,a,other,c,"},
		"append beside that edit": {`write_synced(log, b"b,")`, "Nld,a,other,b,c,"},
	} {
		t.Run(name, func(t *testing.T) {
			f, h := newLogFixture(t)
			h.runSource(defineEdit + `
		editor = os.open("log", os.O_RDWR)
		edit_header(editor, b"N")`)
			h.runSource(test.source)
			f.appendBytes("log", "other,")
			h.runSource(`fcntl.flock(editor, fcntl.LOCK_UN); write_synced(log, b"c,")`)
			f.requireContent("log", test.expected)
			require.Empty(t, f.listConflictCopies())
		})
	}
}

func TestIdleLoggerContinuesDuringALockedEditAfterATakeover(t *testing.T) {
	f, h := newLogFixture(t)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	editor := h.startProcess()
	editor.runSource(defineEdit + `
		set_user(1000)
		editor = os.open("log", os.O_RDWR)
		edit_header(editor, b"N")`)
	h.runSource(`write_synced(log, b"b,")`)
	editor.runSource(`fcntl.flock(editor, fcntl.LOCK_UN)`)
	f.requireContent("log", "Nld,a,b,")
}

func TestLockedEditFollowsAnAppendThatHasMoved(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		other, log = os.open("log", os.O_WRONLY | os.O_APPEND), open_log("log")
		write_synced(log, b"a,")`)
	editor := h.startProcess()
	editor.runSource(`editor = os.open("log", os.O_RDWR); fcntl.flock(editor, fcntl.LOCK_EX)`)
	h.runSource(`write_synced(other, b"other,"); write_synced(log, b"b,")`)
	editor.runSource(`os.pread(editor, 1, 0); os.pwrite(editor, b"N", 0); fcntl.flock(editor, fcntl.LOCK_UN)`)
	f.requireContent("log", "Nld,a,other,b,")
	require.Empty(t, f.listConflictCopies())
}

// Linux flushes before it sends LOCK, and again after the reply.
func TestAppendDuringALockRequestOverwritesNothing(t *testing.T) {
	f, h := newLogFixture(t)
	editor := h.startProcess()
	editor.runSource(`editor = os.open("log", os.O_RDWR)`)
	h.runSource(`write_synced(log, b"b,")`)
	f.appendBytes("log", "other,")
	isHeld := h.PauseAt([]byte{0, 0, 0, byte(nfsv4.OP_LOCK), 0, 0, 0, byte(nfsv4.WRITEW_LT), 0, 0, 0, 0})
	awaitLock := editor.startSource(`fcntl.flock(editor, fcntl.LOCK_EX)`)
	<-isHeld
	h.runSource(`os.write(log, b"c,")`)
	h.Resume()
	awaitLock()
	editor.runSource(`assert_equal(os.pread(editor, 100, 0), b"old,a,b,other,c,"); fcntl.flock(editor, fcntl.LOCK_UN)`)
	f.requireContent("log", "old,a,b,other,c,")
}

// The reply to another process gives the host the new size before it drops the page that has the former end.
func TestAppendThroughAnOutdatedPageOverwritesNothing(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	file, err := client.OpenFile(ctx, f.lookupPath(client, f.name), makeOpen("log", nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("a,"), 4))
	f.appendBytes("log", "b,")
	_, err = file.LockFile(ctx)
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("old,a,\x00\x00c,"), 0))
	f.requireContent("log", "old,a,b,c,")
}

func TestOverwriteThroughASecondDescriptorOfTheHolderIsNotMoved(t *testing.T) {
	f := newFixture(t)
	f.writeFile("value", "")
	h := f.mountHost(0)
	h.runSource(`locked, second = (os.open("value", os.O_WRONLY | os.O_CREAT) for _ in range(2))`)
	f.appendBytes("value", "1111")
	h.runSource(`
		fcntl.flock(locked, fcntl.LOCK_EX)
		os.pwrite(second, b"2222", 0)
		os.close(second)
		fcntl.flock(locked, fcntl.LOCK_UN)`)
	f.requireContent("value", "2222")
}

func TestHolderOfTwoRecordsContinuesAfterAnExtensionAndAMerge(t *testing.T) {
	f := newFixture(t)
	f.writeFile("table", "...")
	h := f.mountHost(0)
	h.runSource(`
		table = os.open("table", os.O_RDWR)
		os.pwrite(table, b"e", 3)
		os.fsync(table)
		for offset in 0, 2:
			fcntl.lockf(table, fcntl.LOCK_EX, 1, offset)
		os.pwrite(table, b"A", 0)`)
	f.runLocalSource("import fcntl", `
		table = os.open("table", os.O_RDWR)
		fcntl.lockf(table, fcntl.LOCK_EX, 1, 1)
		os.pwrite(table, b"B", 1)`)
	h.runSource(`fcntl.lockf(table, fcntl.LOCK_UN, 1, 0); os.pwrite(table, b"C", 2); os.fsync(table); os.close(table)`)
	f.requireContent("table", "ABCe")
}

func TestAppendersAndALockedEditorLoseNoRecord(t *testing.T) {
	for name, test := range map[string]struct {
		userCount, rotatedCount int
		editorCloses            string
	}{
		"one user":                 {1, 0, "False"},
		"three users":              {3, 0, "True"},
		"logger of a rotated file": {1, 1, "True"},
		"several users, rotated":   {3, 1, "False"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("log", "00000000\n")
			h := f.mountHost(0)
			var programs []*process
			for index := range 4 {
				programs = append(programs, h.startProcess())
				programs[index].runSource(defineOpens + fmt.Sprintf(`
		import random
		set_user(%d)
		log, editor_closes = None, %s`, 1000+index%test.userCount, test.editorCloses))
			}
			programs[0].runSource(`log = open_log("log"); write_synced(log, b"first\n")`)
			for range test.rotatedCount {
				h.runSource(`write_file("log", "00000000\n")`)
			}
			var awaits []func() string
			reopenerStep := `
			log = open_log("log")
			write_synced(log, b"%d %d\n" % (index, step))
			os.close(log)`
			for index, step := range []string{`
			write_synced(log, b"%d %d\n" % (index, step))`, reopenerStep, reopenerStep, `
			log = log or os.open("log", os.O_RDWR)
			fcntl.flock(log, fcntl.LOCK_EX)
			os.pwrite(log, b"%08d" % (int(os.pread(log, 8, 0)) + 1), 0)
			os.fsync(log)
			fcntl.flock(log, fcntl.LOCK_UN)
			log = os.close(log) if editor_closes else log`} {
				awaits = append(awaits, programs[index].startSource(fmt.Sprintf(`
		index = %d
		for step in range(%d):
			time.sleep(random.random() / 20)%s`, index, *logStepCount, step)))
			}
			for _, await := range awaits {
				await()
			}
			content, err := os.ReadFile(f.getPath("log"))
			require.NoError(t, err)
			expected := []string{fmt.Sprintf("%08d", *logStepCount), "first"}[:2-test.rotatedCount]
			for index := range 3 * *logStepCount {
				expected = append(expected, fmt.Sprintf("%d %d", index%3, index/3))
			}
			require.ElementsMatch(t, expected, strings.Split(strings.TrimSuffix(string(content), "\n"), "\n"))
			require.Empty(t, f.listConflictCopies())
		})
	}
}

// The stat of another process flushes the pages that a write call has filled so far.
func TestFirstPageOfALockedAppendIsNotPublishedAlone(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	file, err := client.OpenFile(ctx, f.lookupPath(client, f.name), makeOpen("log", nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	_, err = file.LockFile(ctx)
	require.NoError(t, err)
	firstPart := strings.Repeat("a", 4092)
	require.NoError(t, file.WriteBytes(ctx, []byte(firstPart), 4))
	devclustertest.ExpectViolation(t, "append that a flush has split", f.checkContent("log", "old,"))
	require.NoError(t, file.WriteBytes(ctx, []byte("a,"), 4096))
	f.requireContent("log", "old,"+firstPart+"a,")
}

// Concurrent flushes can send the pages of an append in any order.
func TestOvertakenPageOfAnAppendBesideALockedEditIsNoOverwrite(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory := f.lookupPath(client, f.name)
	openLog := func() *nfsclient.File {
		arguments := makeOpen("log", nfsv4.OPEN4_SHARE_ACCESS_WRITE)
		arguments.Owner.Owner = []byte("logger")
		logger, err := client.WithUser(1000).OpenFile(ctx, directory, arguments)
		require.NoError(t, err)
		return logger
	}
	require.NoError(t, openLog().WriteBytes(ctx, []byte("a,"), 4))
	editor := f.openRemoteFile(client, "log", "editor")
	_, err := editor.LockFile(ctx)
	require.NoError(t, err)
	require.NoError(t, editor.WriteBytes(ctx, []byte("OLD"), 0))
	logger, firstPage := openLog(), "OLD,a,"+strings.Repeat("b", 4090)
	require.NoError(t, logger.WriteBytes(ctx, []byte("c,"), 4096))
	require.NoError(t, logger.WriteBytes(ctx, []byte(firstPage), 0))
	require.NoError(t, editor.Close(ctx))
	f.requireContent("log", firstPage+"c,")
}

// The fsync of a process that shares the view flushes the first page, and an appender of another view follows it.
func TestAppendOfSeveralPagesStaysWholeBesideAnotherView(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	openLog := func() *nfsclient.File {
		logger, err := client.OpenFile(ctx, f.lookupPath(client, f.name), makeOpen("log", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
		require.NoError(t, err)
		return logger
	}
	first, second, firstPart := openLog(), openLog(), strings.Repeat("a", 4092)
	require.NoError(t, first.WriteBytes(ctx, []byte(firstPart), 4))
	require.NoError(t, second.WriteBytes(ctx, []byte("b,"), 4))
	require.NoError(t, first.WriteBytes(ctx, []byte("a,"), 4096))
	content, err := os.ReadFile(f.getPath("log"))
	require.NoError(t, err)
	require.Len(t, content, 4100)
	if strings.Contains(string(content), firstPart+"a,") {
		content = nil
	}
	devclustertest.ExpectViolation(t, "append between the pages of another", compareContent("", content, nil))
}
