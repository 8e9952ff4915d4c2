package permissions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The path local and descriptor belong to a file of user 1001 on one host, and the path remote to that file on another
// host.
const setuidPrelude = `
import ctypes, os, sys
local, remote = sys.argv[1] + "/tool", sys.argv[2] + "/tool"
with open(local, "w") as file:
    file.write("content")
os.chown(local, 1001, 1001)
descriptor = os.open(local, os.O_RDWR)
def punch_hole():
    assert ctypes.CDLL(None).fallocate(descriptor, 3, ctypes.c_long(0), ctypes.c_long(2)) == 0
`

func TestUnprivilegedWriterClearsSetuid(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, scenario := range map[string]struct{ program, expectedMode string }{
		"hole":                   {`os.chmod(local, 0o6777); os.seteuid(1002); punch_hole()`, "777"},
		"root":                   {`os.chmod(local, 0o6777); punch_hole(); os.write(descriptor, b"x")`, "6777"},
		"write after chmod":      {`os.chmod(remote, 0o6755); os.seteuid(1002); os.write(descriptor, b"x")`, "755"},
		"truncation after chmod": {`os.chmod(remote, 0o4755); os.seteuid(1002); os.ftruncate(descriptor, 1)`, "755"},
		"outdated mode": {
			`os.chmod(local, 0o4777); os.chmod(remote, 0o4700); os.seteuid(1002); os.write(descriptor, b"x")`, "700",
		},
		"chmod after write": {`os.seteuid(1001); os.write(descriptor, b"x"); os.fchmod(descriptor, 0o4755)`, "4755"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(setuidPrelude + scenario.program + "; os.fsync(descriptor)")
			require.Equal(t, scenario.expectedMode, f.Hosts[1].RunScript("stat -c %a tool"))
		})
	}
}

func TestSquashedRootClearsSetuid(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo content | tee appended emptied truncated punched; chmod 4777 *")
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	host.RunScript("echo x >> appended; dd if=/dev/null of=emptied conv=fsync; " +
		"dd if=/dev/null of=truncated bs=1 seek=1 conv=fsync; fallocate -p -l 2 punched")
	require.Equal(t, "777\n777\n777\n777", f.Hosts[0].RunScript("stat -c %a *"))
}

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
