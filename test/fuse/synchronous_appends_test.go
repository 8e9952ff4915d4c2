package fuse

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSynchronousAppendOfOneFullRequestIsPublishedAtItsReturn(t *testing.T) {
	e2e.StartClusterWithoutTracing(t).RunPython(`
write_file(local + "log", b"")
descriptor, record = os.open(local + "log", os.O_RDWR | os.O_APPEND | os.O_SYNC), mmap.mmap(-1, 1 << 20)
for count in range(1, 6):
    os.write(descriptor, record)
    require_equal(os.stat(remote + "log").st_size, count << 20)`)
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
