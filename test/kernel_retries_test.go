package test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestAttributeIoctlsFailWithENOTTY(t *testing.T) {
	skipUnlessRoot(t)
	useSharedCluster(t).runPython(`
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
	f := startPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: longLease, MountArgs: []string{fmt.Sprint("--timeout=", timeout)},
	})
	content := generateContent(1, 700_000)
	f.importObject("doc", content)
	reader := f.hosts[0].openFile("doc", os.O_RDONLY)
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"GetObject"}, KeyPrefix: f.bucket.Prefix})
	startTime := time.Now()
	_, err := reader.ReadRange(0, 1<<20)
	require.Error(t, err)
	require.Less(t, time.Since(startTime), 2*timeout)
	f.setStoreFaults(control.Faults{})
	requireHandleContent(t, reader, content)
}

// The lookups of one open share an answer, which must not reach the thread's next open.
func TestOpensOfAPopularFileReturnTheNewestRevision(t *testing.T) {
	useSharedCluster(t).runPython(`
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
