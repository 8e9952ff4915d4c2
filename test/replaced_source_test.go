package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugRenameSavesFileThatHasLostTheSourceName(t *testing.T) {
	devclustertest.ExpectViolation(t, "K24", useSharedCluster(t).findViolation("old", `
write_file(local + "doc", b"old")
writer, reader = (os.open(local + "doc", os.O_RDWR) for _ in range(2))
os.write(writer, b"n")
write_file(local + "other", b"")
os.rename(local + "other", local + "doc")
os.rename(local + "doc", local + "other")
print(os.pread(reader, 3, 0).decode())`))
}
