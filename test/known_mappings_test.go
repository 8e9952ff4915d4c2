package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugSharedMappingsOfTwoOpensAreNotCoherent(t *testing.T) {
	devclustertest.ExpectViolation(t, "K18", useSharedCluster(t).findViolation("new", `
write_file(local + "table", b"old")
first, second = (mmap.mmap(os.open(local + "table", os.O_RDWR), 3) for _ in range(2))
first[:] = b"new"
print(second[:].decode())`))
}
