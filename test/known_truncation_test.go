package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugExtensionRepeatsATruncationOverALaterWrite(t *testing.T) {
	devclustertest.ExpectViolation(t, "repeated-truncation", useSharedCluster(t).findViolation("True", `
write_file(local + "doc", b"OOOOOOOO")
writer, truncator = os.open(local + "doc", os.O_RDWR), os.open(local + "doc", os.O_WRONLY | os.O_TRUNC)
os.pwrite(writer, b"J", 1)
os.ftruncate(truncator, 2)
os.close(writer)
os.close(truncator)
print(any(b"J" in read_file(local + name) for name in os.listdir(local)))`))
}
