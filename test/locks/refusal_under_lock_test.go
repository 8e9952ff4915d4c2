package locks

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The mount refuses the first attempt of the stat with ESTALE, and the kernel repeats it. That is not a timeout.
func TestStatOfARenamedDirectoryKeepsLockedHandles(t *testing.T) {
	output := e2e.UseSharedCluster(t).RunPython(`
write_file(local + "locked", b"old")
locked = os.open(local + "locked", os.O_RDWR)
fcntl.flock(locked, fcntl.LOCK_EX)
os.pwrite(locked, b"n", 0)
for index in range(5):
    name = f"directory{index}"
    os.mkdir(remote + name)
    os.chdir(local + name)
    os.rename(remote + name, remote + name + "-renamed")
    os.stat(".")
os.pwrite(locked, b"ew", 1)
os.close(locked)
print(read_file(remote + "locked").decode())`)
	assert.Equal(t, "new", output)
}
