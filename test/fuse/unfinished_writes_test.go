package fuse

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSynchronousWriteOfSeveralRequestsIsSavedOnce(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(`
def check_revisions():
    while not is_finished[0]:
        with open(remote + "doc", "rb") as file:
            require_equal(os.pread(file.fileno(), 1, 0), os.pread(file.fileno(), 1, size - 1))

size, is_finished = 8 << 20, mmap.mmap(-1, 1)
write_file(local + "doc", b"A" * size)
reader, descriptor = start_process(check_revisions), os.open(local + "doc", os.O_WRONLY)
try:
    for letter in (b"B", b"C", b"D"):
        require_equal(os.pwritev(descriptor, [letter * size], 0, os.RWF_DSYNC), size)
        require_equal(read_file(remote + "doc"), letter * size)
finally:
    is_finished[0] = 1
join_processes([reader])`)
}

func TestWriteWithNoAppendFlagKeepsItsOffset(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(`
RWF_NOAPPEND = 0x20
write_file(local + "log", b"0123456789")
descriptor, expected = os.open(local + "log", os.O_WRONLY | os.O_APPEND), b"01XX456789end"
try:
    os.pwritev(descriptor, [b"XX"], 2, RWF_NOAPPEND)
except OSError as error:
    require_equal(error.errno, errno.ENOTSUP)  # before Linux 6.9
    expected = b"0123456789end"
os.pwrite(descriptor, b"end", 0)
os.close(descriptor)
require_equal(read_file(remote + "log"), expected)`)
}

func TestExitFromTerminationHandlerLeavesThePreviousRevision(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def overwrite_half(name, exit_status):
    os.write(os.open(local + name, os.O_WRONLY), b"BB")
    run_threads(lambda: os._exit(exit_status))

for name, exit_status in (("terminated", 143), ("interrupted", 130), ("failed", 1)):
    write_file(local + name, b"AAAA")
    os.waitpid(start_process(overwrite_half, name, exit_status), 0)`)
	f.WaitForTree(e2e.Tree{
		"terminated": "AAAA", "terminated.conflict": "BBAA", "interrupted": "AAAA", "interrupted.conflict": "BBAA",
		"failed": "BBAA",
	})
}

// killedAppender truncates doc, appends to it, and is killed once a later append to another file has been published.
const killedAppender = `
def rewrite_half(operation, lock=None):
    descriptor = os.open(local + "doc", os.O_RDWR | os.O_APPEND)
    fcntl.flock(lock or descriptor, operation)
    if lock:
        os.pread(descriptor, 8, 0)
    os.ftruncate(descriptor, 0)
    os.write(descriptor, b"half")
    for expected in (b"x", b"xx"):
        os.write(os.open(local + "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), b"x")
        while read_file(remote + "log") != expected:
            time.sleep(0.01)
    os.kill(os.getpid(), 9)

write_file(local + "doc", b"previous")
`

func TestAppendTimerDoesNotPublishRewriteUnderLock(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(killedAppender + "os.waitpid(start_process(rewrite_half, fcntl.LOCK_EX), 0)")
	f.WaitForTree(e2e.Tree{"doc": "previous", "doc.conflict": "half", "log": "xx"})
}

func TestAppendTimerDoesNotPublishRewriteUnderAnotherFilesLock(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(killedAppender +
		`os.waitpid(start_process(lambda: rewrite_half(fcntl.LOCK_EX, os.open(local + "lock", os.O_RDWR | os.O_CREAT))), 0)`)
	f.WaitForTree(e2e.Tree{"doc": "previous", "doc.conflict": "half", "log": "xx", "lock": ""})
}

func TestContinuedAppendsAfterTruncationArePublishedUnderAnotherFilesLock(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "log", b"previous")
fcntl.flock(os.open(local + "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
log = os.open(local + "log", os.O_RDWR | os.O_APPEND)
os.pread(log, 8, 0)
os.ftruncate(log, 0)
while not read_file(remote + "log").startswith(b"line"):
    os.write(log, b"line")
    time.sleep(0.1)`)
}

func TestAppendAfterTruncationIsPublishedWithoutUnlock(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("pid", "previous")
	file := f.Hosts[0].OpenFile("pid", os.O_RDWR|os.O_APPEND)
	require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Truncate(0), file.WriteRange(0, []byte("current"))))
	f.WaitForObject("pid", "current")
}

func TestAppendTimerDoesNotPublishRewriteWithoutLock(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(killedAppender + `os.waitpid(start_process(rewrite_half, fcntl.LOCK_UN), 0)`)
	f.WaitForTree(e2e.Tree{"doc": "previous", "doc.conflict": "half", "log": "xx"})
}
