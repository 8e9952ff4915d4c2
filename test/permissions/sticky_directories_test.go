package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The kernel checks the inode that its lookup found, and another host replaces that before the call reaches the
// gateway.
func TestRacingCallsRespectTheStickyBit(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(userPrelude + `
os.chmod(local, 0o1777)
calls = {
    "target": lambda name: os.rename(name + ".own", name),
    "source": lambda name: os.rename(name, name + ".own"),
    "unlink": os.unlink,
}
deadline = time.monotonic() + 30
for index in range(40):
    for kind, call in calls.items():
        name = f"{kind}{index}"
        require_equal(call_as_user(lambda: (write_file(name, b"user"), write_file(name + ".own", b"user"))), 0)
        write_file(remote + name + ".root", b"root")
        reader, writer = os.pipe()
        replacer = start_process(lambda: (os.read(reader, 1), os.rename(remote + name + ".root", remote + name)))
        result = call_as_user(lambda: (os.write(writer, b"s"), time.sleep(index % 10 * 0.0003), call(name)))
        join_processes([replacer])
        os.close(reader)
        os.close(writer)
        assert result in (0, errno.EPERM), f"{name} gave errno {result}"
        assert os.path.exists(remote + name) and read_file(remote + name) == b"root", \
            f"user 1001 removed root's file {name}"
    if time.monotonic() > deadline:
        break`)
}
