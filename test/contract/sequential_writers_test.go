package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSequentialWriterIsNotMixedWithAWriteBetweenItsSaves(t *testing.T) {
	const takeLock = `fcntl.flock(os.open(local + "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX); `
	const rewrite, appendText = `write_file(remote + "report", b"other text"); `,
		`write_file(remote + "report", b"+other", os.O_APPEND); `
	const followAppend = "\nwhile os.fstat(report).st_size == 4:\n    time.sleep(0.01)\n"
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"lock after a rewrite": {
			rewrite + takeLock, e2e.Tree{"report": "other text", "report.conflict": "head,tail", "lock": ""},
		},
		"second lock": {
			rewrite + takeLock + `os.write(report, b"!"); fcntl.lockf(os.open(local + "lock", os.O_RDWR), fcntl.LOCK_EX); `,
			e2e.Tree{"report": "other text", "report.conflict": "head!,tail", "lock": ""},
		},
		"fstat after an append": {
			appendText + followAppend, e2e.Tree{"report": "head+other", "report.conflict": "head,tail"},
		},
		"seek to the end": {
			appendText + takeLock + `os.lseek(report, 0, os.SEEK_END); `, e2e.Tree{"report": "head+other,tail", "lock": ""},
		},
		"lock on the file": {rewrite + `fcntl.flock(report, fcntl.LOCK_EX); `, e2e.Tree{"report": "othe,tailt"}},
		"own append":       {`write_file(local + "report", b"+other", os.O_APPEND); `, e2e.Tree{"report": "head,tailr"}},
		"append to a rewrite": {
			rewrite + `write_file(local + "report", b"+own", os.O_APPEND); `,
			e2e.Tree{"report": "other text+own", "report.conflict": "head,tail"},
		},
		"zeros before bytes": {
			`write_file(remote + "report", b"text\0text"); ` + takeLock + `os.write(report, b"!"); `,
			e2e.Tree{"report": "text\x00text", "report.conflict": "text!,tail", "lock": ""},
		},
		"hole": {
			`other = os.open(remote + "report", os.O_WRONLY); os.pwrite(other, b"!", 9); os.close(other); ` + takeLock,
			e2e.Tree{"report": "head,tail!", "lock": ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
report = os.open(local + "report", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(report, b"head")
os.fsync(report)
` + variant.calls + `os.write(report, b",tail"); ` + e2e.FormatEditSave("os.close(report)", variant.expected))
			f.WaitForTree(variant.expected)
		})
	}
}

func TestSequentialWriterUnderALockKeepsAShorterPut(t *testing.T) {
	for name, variant := range map[string]struct {
		access   int
		appended string
	}{"write-only": {os.O_WRONLY, ""}, "read-write": {os.O_RDWR, ""}, "own append": {os.O_WRONLY, "+"}} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			writer := f.StartProcess(0)
			report := writer.StartWrite("report", variant.access|os.O_CREATE|os.O_TRUNC, "head")
			require.NoError(t, report.Sync())
			f.WaitForObject("report", "head")
			f.ImportObject("report", "PUT")
			if variant.appended != "" {
				require.NoError(t, writer.StartWrite("report", os.O_WRONLY|os.O_APPEND, variant.appended).Close())
			}
			require.NoError(t,
				errors.Join(report.Lock(e2e.ExclusiveFlock), report.WriteRange(4, []byte(",tail")), report.Close()))
			f.WaitForTree(e2e.Tree{"report": "PUT" + variant.appended, "report.conflict": "head,tail"})
		})
	}
}

func TestReadWriteStreamIsNotMixedWithBytesThatItHasNotRead(t *testing.T) {
	const takeLock = `fcntl.flock(os.open(local + "lock", os.O_RDWR), fcntl.LOCK_EX); `
	const rewrite, appendText = `write_file(remote + "report", b"other text"); `,
		`write_file(remote + "report", b"+other", os.O_APPEND); `
	const readHead, followAppend = `os.pread(report, 4, 0); `,
		"\nwhile os.fstat(report).st_size == 4:\n    time.sleep(0.01)\n"
	separated, edited := e2e.Tree{"report": "other text", "report.conflict": "head,tail"}, e2e.Tree{"report": "othe,tailt"}
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"rewrite":               {rewrite + takeLock, separated},
		"read before a rewrite": {readHead + rewrite + takeLock, separated},
		"read after a rewrite":  {rewrite + takeLock + readHead, edited},
		"read by path":          {rewrite + takeLock + `read_file(local + "report"); `, edited},
		"open by path":          {rewrite + takeLock + `open(local + "report").close(); `, separated},
		"rewrite after that read": {
			`write_file(remote + "report", b"first"); read_file(local + "report"); ` + rewrite + takeLock, separated,
		},
		"append": {
			appendText + followAppend, e2e.Tree{"report": "head+other", "report.conflict": "head,tail"},
		},
		"read before the append": {
			appendText + followAppend + readHead, e2e.Tree{"report": "head+other", "report.conflict": "head,tail"},
		},
		"read of the append": {appendText + followAppend + `os.pread(report, 9, 4); `, e2e.Tree{"report": "head,tailr"}},
		"zeros before bytes": {
			`write_file(remote + "report", b"text\0text"); ` + takeLock + `os.write(report, b"!"); `,
			e2e.Tree{"report": "text\x00text", "report.conflict": "text!,tail"},
		},
		"record of a lock holder": {
			`other = os.open(remote + "report", os.O_WRONLY); fcntl.lockf(other, fcntl.LOCK_EX); os.pwrite(other, b"+other", ` +
				`4); os.close(other); ` + takeLock,
			e2e.Tree{"report": "head,tailr"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "lock", b"")
report = os.open(local + "report", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.write(report, b"head")
os.fsync(report)
` + variant.calls + `os.write(report, b",tail")
` + e2e.FormatEditSave("os.close(report)", variant.expected) + `
os.unlink(local + "lock")`)
			f.WaitForTree(variant.expected)
		})
	}
}

func TestStreamContinuesInAPutOnlyIfItsProcessHasReadThat(t *testing.T) {
	for name, variant := range map[string]struct {
		readsPut bool
		expected e2e.Tree
	}{"own bytes": {
		false, e2e.Tree{"report": "PUT BODY", "report.conflict": "head!"},
	}, "read by path": {true, e2e.Tree{"report": "PUT !ODY"}}} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			writer := f.StartProcess(0)
			report := writer.StartWrite("report", os.O_RDWR|os.O_CREATE|os.O_TRUNC, "head")
			if !variant.readsPut {
				_, err := report.ReadRange(0, 4)
				require.NoError(t, err)
			}
			require.NoError(t, report.Sync())
			f.WaitForObject("report", "head")
			f.ImportObject("report", "PUT BODY")
			require.NoError(t, report.Lock(e2e.ExclusiveFlock))
			if variant.readsPut {
				writer.RequireContent("report", "PUT BODY")
			}
			require.NoError(t, errors.Join(report.WriteRange(4, []byte("!")), report.Close()))
			f.WaitForTree(variant.expected)
		})
	}
}

func TestCreatorOfATableKeepsTheRecordsOfOtherLockHolders(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def write_record(table, record, offset):
    fcntl.flock(lock, fcntl.LOCK_EX)
    os.pwrite(table, record, offset)
    fcntl.flock(lock, fcntl.LOCK_UN)

lock, table = (os.open(local + name, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for name in ("lock", "table"))
write_record(table, b"0", 0)
os.fsync(table)  # The unlock of another file does not end a rewrite.
write_file(remote + "table", b"0x2")
write_record(table, b"1", 1)
require_equal(os.pread(table, 9, 0), b"012")`)
	f.WaitForTree(e2e.Tree{"table": "012", "lock": ""})
}
