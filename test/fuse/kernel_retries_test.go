package fuse

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestAttributeIoctlsFailWithENOTTY(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(`
FS_IOC_GETFLAGS = 0x80086601
write_file(local + "doc", b"content")
for path in local + "doc", local:
    try:
        fcntl.ioctl(os.open(path, os.O_RDONLY), FS_IOC_GETFLAGS, bytes(8))
        assert False, "the ioctl succeeded"
    except OSError as error:
        assert error.errno in (errno.ENOTTY, errno.EOPNOTSUPP), error`)
}

// The kernel repeats a failed read-ahead for the one page that the program needs.
func TestReadFailsAfterOneTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease, MountArgs: []string{fmt.Sprint("--timeout=", timeout)},
	})
	content := e2e.GenerateContent(1, 700_000)
	f.ImportObject("doc", content)
	reader := f.Hosts[0].OpenFile("doc", os.O_RDONLY)
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: []string{"GetObject"}, KeyPrefix: f.Bucket.Prefix})
	startTime := time.Now()
	_, err := reader.ReadRange(0, 1<<20)
	require.Error(t, err)
	require.Less(t, time.Since(startTime), 2*timeout)
	f.SetStoreFaults(control.Faults{})
	e2e.RequireHandleContent(t, reader, content)
}

// The lookups of one open share an answer, which must not reach the thread's next open.
func TestOpensOfAPopularFileReturnTheNewestRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
saved = mmap.mmap(-1, 1)

def read_repeatedly():
    while (oldest := saved[0]) < 60:
        content = read_file(local + "doc")
        assert content[0] >= oldest and content == content[:1] * (4000 + content[0]), (oldest, content[0], len(content))

write_file(remote + "doc", bytes(4000))
readers = [start_process(read_repeatedly) for _ in range(8)]
for sequence in range(1, 61):
    write_file(remote + "doc", bytes([sequence]) * (4000 + sequence))
    saved[0] = sequence
    time.sleep(0.02)
join_processes(readers)`)
}
