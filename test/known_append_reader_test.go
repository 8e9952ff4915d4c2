package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugTimerSaveAdvancesAnAppenderBetweenItsReads(t *testing.T) {
	devclustertest.ExpectViolation(t, "append-reader", useSharedCluster(t).findViolation("AAAAU", `
write_file(local + "doc", b"AAAA")
descriptor = os.open(local + "doc", os.O_RDWR | os.O_APPEND)
head = os.pread(descriptor, 2, 0)
write_file(remote + "doc", b"BBBB")
os.write(descriptor, b"U")
while read_file(remote + "doc") != b"BBBBU":
    time.sleep(0.05)
print((head + os.pread(descriptor, 10, 2)).decode())`))
}
