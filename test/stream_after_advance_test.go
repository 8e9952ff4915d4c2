package test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestSequentialWriterIsNotMixedWithAWriteBetweenItsSaves(t *testing.T) {
	const takeLock = `fcntl.flock(os.open(local + "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX); `
	const rewrite, appendText = `write_file(remote + "report", b"other text"); `, `write_file(remote + "report", b"+other", os.O_APPEND); `
	const followAppend = "\nwhile os.fstat(report).st_size == 4:\n    time.sleep(0.01)\n"
	for name, variant := range map[string]struct {
		calls    string
		expected tree
	}{
		"lock after a rewrite":  {rewrite + takeLock, tree{"report": "other text", "report.conflict": "head,tail", "lock": ""}},
		"second lock":           {rewrite + takeLock + `os.write(report, b"!"); os.fsync(report); fcntl.lockf(os.open(local + "lock", os.O_RDWR), fcntl.LOCK_EX); `, tree{"report": "other text", "report.conflict": "head!,tail", "lock": ""}},
		"fstat after an append": {appendText + followAppend, tree{"report": "head+other", "report.conflict": "head,tail"}},
		"seek to the end":       {appendText + takeLock + `os.lseek(report, 0, os.SEEK_END); `, tree{"report": "head+other,tail", "lock": ""}},
		"lock on the file":      {rewrite + `fcntl.flock(report, fcntl.LOCK_EX); `, tree{"report": "othe,tailt"}},
		"own append":            {`write_file(local + "report", b"+other", os.O_APPEND); `, tree{"report": "head,tailr"}},
		"zeros before bytes":    {`write_file(remote + "report", b"text\0text"); ` + takeLock + `os.write(report, b"!"); `, tree{"report": "text\x00text", "report.conflict": "text!,tail", "lock": ""}},
		"hole":                  {`other = os.open(remote + "report", os.O_WRONLY); os.pwrite(other, b"!", 9); os.close(other); ` + takeLock, tree{"report": "head,tail!", "lock": ""}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.runPython(`
report = os.open(local + "report", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(report, b"head")
os.fsync(report)
` + variant.calls + `os.write(report, b",tail"); os.close(report)`)
			f.waitForTree(variant.expected)
		})
	}
}

func TestSequentialWriterUnderALockKeepsAShorterPut(t *testing.T) {
	for name, variant := range map[string]struct {
		access   int
		appended string
	}{"write-only": {os.O_WRONLY, ""}, "read-write": {os.O_RDWR, ""}, "own append": {os.O_WRONLY, "+"}} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			writer := f.startProcess(0)
			report := writer.startWrite("report", variant.access|os.O_CREATE|os.O_TRUNC, "head")
			require.NoError(t, report.Sync())
			f.waitForObject("report", "head")
			f.waitForRaceWindow("report")
			f.importObject("report", "PUT")
			if variant.appended != "" {
				require.NoError(t, writer.startWrite("report", os.O_WRONLY|os.O_APPEND, variant.appended).Close())
			}
			require.NoError(t, errors.Join(report.Lock(exclusiveFlock), report.WriteRange(4, []byte(",tail")), report.Close()))
			f.waitForTree(tree{"report": "PUT" + variant.appended, "report.conflict": "head,tail"})
		})
	}
}

func TestKnownBugReadWriteStreamIsMixedWithAnotherHostsRewrite(t *testing.T) {
	devclustertest.ExpectViolation(t, "retest-mount/11", useSharedCluster(t).findViolation("True", `
report, other = os.open(local + "report", os.O_RDWR | os.O_CREAT | os.O_TRUNC), b"PPPP"
os.write(report, b"a")
os.fsync(report)
write_file(remote + "report", other)
fcntl.flock(os.open(local + "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
os.write(report, b"b")
os.close(report)
print(read_file(remote + "report") == other)`))
}

// closeAndCompareContent closes file, and returns an error unless the second host then reads expected at path.
func (f *fixture) closeAndCompareContent(file *fileagent.File, path, expected string) error {
	f.t.Helper()
	require.NoError(f.t, file.Close())
	return f.findViolation(expected, fmt.Sprintf(`print(read_file(remote + %q).decode())`, path))
}

func TestKnownBugStreamThatHasReadItsOwnBytesIsMixedWithAPut(t *testing.T) {
	f := useSharedCluster(t)
	report := f.startProcess(0).startWrite("report", os.O_RDWR|os.O_CREATE|os.O_TRUNC, "head")
	_, err := report.ReadRange(0, 4)
	require.NoError(t, errors.Join(err, report.Sync()))
	f.waitForObject("report", "head")
	f.waitForRaceWindow("report")
	f.importObject("report", "PUT BODY")
	require.NoError(t, errors.Join(report.Lock(exclusiveFlock), report.WriteRange(4, []byte("!"))))
	devclustertest.ExpectViolation(t, "late-mount/01", f.closeAndCompareContent(report, "report", "PUT BODY"))
}

func TestKnownBugLockHolderThatHasReadAPutByPathGetsAConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	writer := f.startProcess(0)
	table := writer.startWrite("table", os.O_RDWR|os.O_CREATE|os.O_TRUNC, "head")
	require.NoError(t, table.Sync())
	f.waitForObject("table", "head")
	f.waitForRaceWindow("table")
	f.importObject("table", "PUT BODY")
	require.NoError(t, table.Lock(exclusiveFlock))
	writer.requireContent("table", "PUT BODY")
	require.NoError(t, table.WriteRange(4, []byte("!")))
	devclustertest.ExpectViolation(t, "late-mount/02", f.closeAndCompareContent(table, "table", "PUT !ODY"))
}

func TestCreatorOfATableKeepsTheRecordsOfOtherLockHolders(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(`
def write_record(table, record, offset):
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.pwrite(table, record, offset)
    fcntl.flock(lock, fcntl.LOCK_UN)

lock, table = (os.open(local + name, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for name in ("lock", "table"))
write_record(table, b"0", 0)
write_file(remote + "table", b"0x2")
write_record(table, b"1", 1)
require_equal(os.pread(table, 9, 0), b"012")`)
	f.waitForTree(tree{"table": "012", "lock": ""})
}
