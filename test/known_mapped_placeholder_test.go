package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugClosePublishesTheZerosOfAMappedFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/14", useSharedCluster(t).findViolation("0", mappedScan+`
map_scan(4, os.O_CREAT)
print(len(read_file(remote + "scan")))`))
}
