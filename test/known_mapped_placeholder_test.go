package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugClosePublishesTheZerosOfAMappedFileThatWasSavedEmpty(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/14", useSharedCluster(t).findViolation("0", mappedScan+`
descriptor = os.open(local + "scan", os.O_WRONLY | os.O_CREAT)
os.fsync(descriptor)
os.close(descriptor)
map_scan(4, 0)
print(len(read_file(remote + "scan")))`))
}
