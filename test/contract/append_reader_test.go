package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// readingAppender has read half of doc when another host rewrites it. The append timer then saves its first append.
const readingAppender = `
def append_and_wait(content):
    expected = read_file(remote + "doc") + content
    os.write(descriptor, content)
    while read_file(remote + "doc") != expected:
        time.sleep(0.02)

write_file(local + "doc", b"AAAA")
descriptor = os.open(local + "doc", os.O_RDWR | os.O_APPEND)
head = os.pread(descriptor, 2, 0)
write_file(remote + "doc", b"BBB")
append_and_wait(b"U")
require_equal(head + os.pread(descriptor, 10, 2), b"AAAAU")
`

func TestTimerSaveKeepsTheSnapshotOfAnAppenderThatReads(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ advance, expected string }{
		"fsync":          {"os.fsync(descriptor)", "BBBUVW"},
		"close":          {"os.close(os.dup(descriptor))", "BBBUVW"},
		"lock":           {"fcntl.flock(descriptor, fcntl.LOCK_SH)", "BBBUVW"},
		"another handle": {`os.write(os.open(local + "doc", os.O_WRONLY | os.O_SYNC), b"C")`, "CBBUVW"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(readingAppender + `
append_and_wait(b"V")
os.write(descriptor, b"W")
require_equal(os.pread(descriptor, 10, 0), b"AAAAUVW")
require_equal(read_file(local + "doc"), b"BBBUVW")
require_equal(os.fstat(descriptor).st_size, 7)
` + variant.advance + `
require_equal(os.pread(descriptor, 10, 0), b"` + variant.expected + `")
require_equal(os.fstat(descriptor).st_size, 6)`)
			f.WaitForTree(e2e.Tree{"doc": variant.expected})
		})
	}
}

func TestAppenderThatExceedsItsSnapshotLimitCannotReadBeforeItsSave(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(readingAppender + `
import errno
appended, error_number = b"U", 0
while not error_number and len(appended) < 1100 * 2000: # Each read saves one extent, and the limit is 1,024.
    os.write(descriptor, b"V" * 2000)
    appended += b"V" * 2000
    try:
        require_equal(os.pread(descriptor, 10, len(appended) + 3), b"V")
        require_equal(os.pread(descriptor, 2, 2), b"AA")
    except OSError as error:
        error_number = error.errno
require_equal(error_number, errno.EIO)
os.fsync(descriptor)
require_equal(os.pread(descriptor, 1 << 22, 0), b"BBB" + appended)`)
}

func TestTimerSaveOfARewriteDoesNotAdvanceAReaderOfItsProcess(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"fsync", "close"} {
		t.Run(call, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(remote + "doc", b"AAAA")
reader, appender = os.open(local + "doc", os.O_RDWR), os.open(local + "doc", os.O_WRONLY | os.O_APPEND)
head = os.pread(reader, 2, 0)
os.ftruncate(appender, 0)
for content, expected in ((b"BB", b"BB"), (b"C", b"BBC")):
    os.write(appender, content)
    while read_file(remote + "doc") != expected:
        time.sleep(0.02)
require_equal(head + os.pread(reader, 10, 2), b"AAAA")
os.` + call + `(appender)
require_equal(os.pread(reader, 10, 0), b"BBC")
os.pwrite(reader, b"D", 0)
os.close(reader)`)
			f.WaitForTree(e2e.Tree{"doc": "DBC"})
		})
	}
}

func TestUnreadRelativeOfADeferredMergeKeepsAnotherHostsAppend(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(remote + "log", b"0123")
appender = os.open(local + "log", os.O_RDWR | os.O_APPEND)
os.pread(appender, 4, 0)
write_file(remote + "log", b"abcd")
writer = os.open(local + "log", os.O_RDWR)
write_file(remote + "log", b"THEIRS", os.O_APPEND)
os.write(appender, b"own")
os.fsync(appender)
os.pwrite(writer, b"XXXX", 4)
os.close(writer)`)
	f.WaitForTree(e2e.Tree{"log": "abcdXXXXRSown", e2e.RetainedPrefix + "log": "abcdTHEIRSown"})
}
