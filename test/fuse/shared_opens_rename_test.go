package fuse

import (
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestOneHostWinsTheRenameOfAFileWithSharedOpens(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, RoundTrip: 2 * time.Millisecond, GatewayArgs: e2e.LongLease,
		MountArgs: []string{"--shared-opens"},
	})
	f.RunPython(`
def claim_job(directory, delay):
    time.sleep(delay)
    try:
        os.rename(directory + source, directory + target)
        winners.append(directory)
    except FileNotFoundError:
        pass

for index in range(180):
    source, target, winners = f"job{index}", f"job{index}.claimed", []
    write_file(remote + source, b"job")
    if index % 3 == 1: # The local kernel has an entry for the target.
        write_file(remote + target, b"former")
        os.stat(local + target)
        os.unlink(remote + target)
    elif index % 3 == 2:
        os.link(remote + source, remote + source + ".link")
    run_threads(lambda: claim_job(remote, 0), lambda: claim_job(local, random.random() * 0.02))
    require_equal(len(winners), 1)

# A rename between two links of one file succeeds, and keeps both.
write_file(local + "first", b"content")
os.link(local + "first", local + "second")
os.rename(local + "first", local + "second")
require_equal([read_file(local + name) for name in ("first", "second")], [b"content"] * 2)`)
}
