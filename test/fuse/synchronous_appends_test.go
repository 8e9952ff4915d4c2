package fuse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// appendBesideWatcher appends the buffers in one synchronous call. It prints whether another host has seen a part.
const appendBesideWatcher = `
write_file(local + "log", b"")
write_file(remote + "log", b"start")
descriptor = os.open(local + "log", os.O_RDWR | os.O_APPEND | os.O_SYNC)
length, is_finished, has_seen_part = sum(map(len, buffers)), mmap.mmap(-1, 1), mmap.mmap(-1, 1)

def watch_size():
    while not is_finished[0]:
        has_seen_part[0] |= os.stat(remote + "log").st_size not in (5, 5 + length)

watcher = start_process(watch_size)
require_equal(os.writev(descriptor, buffers), length)
os.close(descriptor)
is_finished[0] = 1
join_processes([watcher])
require_equal(os.stat(remote + "log").st_size, 5 + length)
print("split" if has_seen_part[0] else "whole")`

func TestLongSynchronousAppendOfAnUntraceableCallerIsPublishedWhole(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	require.Equal(t, "whole", f.RunPython("buffers = [bytes(8 << 20)]"+appendBesideWatcher))
	require.Equal(t, "whole", f.RunPython("buffers = [mmap.mmap(-1, 8 << 20)]"+appendBesideWatcher))
}

func TestKnownBugSynchronousAppendOfManyBuffersIsSavedInParts(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	f.Hosts[0].MustWriteFile("log", "start")
	counts := countRequests(f, func() error {
		_, err := f.TryPython(`os.writev(os.open(local + "log", os.O_RDWR | os.O_APPEND | os.O_SYNC), [b"record"] * 600)`)
		return err
	})
	var violation error
	if counts["mount.save"] != 1 {
		violation = fmt.Errorf("one call has made %d saves", counts["mount.save"])
	}
	devclustertest.ExpectViolation(t, "synchronous append of many buffers", violation)
}
