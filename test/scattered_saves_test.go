package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// Every fsync must succeed. The known bug is that some of the saves become conflict copies.
func TestKnownBugConcurrentRangeSavesMakeConflictCopies(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	output := f.hosts[0].runScript(`python3 -c '
import fcntl, multiprocessing, os
context, writer_count, range_size = multiprocessing.get_context("fork"), 40, 1200
barrier = context.Barrier(writer_count)
def update_range(index):
    descriptor = os.open("records", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, range_size, index * range_size)
    for offset in range(0, range_size, 2):
        os.pwrite(descriptor, b"X", index * range_size + offset)
    barrier.wait()
    os.fsync(descriptor)
    os.close(descriptor)
with open("records", "wb") as file:
    file.write(b"." * writer_count * range_size)
with context.Pool(writer_count) as pool:
    pool.map(update_range, range(writer_count), 1)
print(len(os.listdir()) - 1)'`)
	var violation error
	if copyCount := strings.TrimSpace(output); copyCount != "0" {
		violation = fmt.Errorf("saves of disjoint locked ranges made %s conflict copies", copyCount)
	}
	devclustertest.LogViolation(t, "record/07", violation)
}

func TestKnownBugNewLinksMakeScatteredSaveTooLarge(t *testing.T) {
	f := useSharedCluster(t)
	output := f.hosts[0].runScript(`head -c 256000 /dev/urandom > records; python3 -c '
import errno, os
descriptor = os.open("records", os.O_RDWR)
for index in range(16000):
    os.pwrite(descriptor, b"X", index * 16)
for index in range(9):
    os.link("records", f"link{index}")
try:
    os.fsync(descriptor)
except OSError as error:
    print(errno.errorcode[error.errno])
for index in range(9):
    os.unlink(f"link{index}")
os.fsync(descriptor)'`)
	var violation error
	if code := strings.TrimSpace(output); code != "" {
		require.Equal(t, "EFBIG", code)
		violation = fmt.Errorf("the fsync of 16,000 accepted writes gave %s", code)
	}
	devclustertest.ExpectViolation(t, "extent limit of hard links", violation)
}
