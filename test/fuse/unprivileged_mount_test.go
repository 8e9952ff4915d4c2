package fuse

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// enterUnprivilegedUser runs in a mount namespace of its own, in which /dev/fuse has the mode that udev gives it. Its
// arguments are the executable, the directory of a host's certificate, and the command to run as another user.
const enterUnprivilegedUser = `set -e
mount -t tmpfs tmpfs /run
mount -t tmpfs -o mode=1777 tmpfs /dev/shm
mknod -m 666 /run/fuse c 10 229
mount --bind /run/fuse /dev/fuse
mkdir -p /run/user/mnt
cp "$1" /run/user/duplexfs
cp -r "$2" /run/user/tls
chown -R 65534:65534 /run/user
cd /run/user
shift 2
export XDG_RUNTIME_DIR=/run/user DUPLEXFS_CONFIG=/dev/null
exec setpriv --reuid=65534 --regid=65534 --clear-groups "$@"`

// takeOverAsUser mounts and takes over, with the gateway and the subdirectory in sys.argv.
const takeOverAsUser = `
import fcntl, mmap, os, subprocess, sys
mounts = []
def start_mount(*arguments):
    mounts.append(subprocess.Popen(["./duplexfs", "mount", "mnt", "--gateways", sys.argv[1], "--tls-dir", "tls",
        "--subdirectory", sys.argv[2], "--notify-parent", *arguments], stdout=subprocess.PIPE))
    assert mounts[-1].stdout.readline() == b"mounted\n"

try:
    start_mount()
    locked, mapped = (os.open(name, os.O_RDWR) for name in ("mnt/locked", "mnt/mapped"))
    log = os.open("mnt/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    mapping = mmap.mmap(mapped, 3)
    fcntl.flock(locked, fcntl.LOCK_EX)
    for index, letter in enumerate([b"n", b"e", b"w"]):
        os.write(locked, letter)
        os.write(log, letter)
        mapping[index] = letter[0]
        start_mount("--takeover")
        assert mounts[-2].wait() == 0
        assert subprocess.run(["flock", "--nonblock", "mnt/locked", "true"]).returncode == 1
    mapping.flush()
    mapping.close()
    for descriptor in (locked, mapped, log):
        os.close(descriptor)
    mounts[-1].terminate()
    assert mounts[-1].wait() == 0
    assert "/run/user/mnt" not in open("/proc/self/mountinfo").read()
finally:
    for mount in mounts:
        mount.kill()`

func TestMountOfAnotherUserThanRootIsTakenOver(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := startTakeoverCluster(t)
	f.Hosts[1].RunScript("chmod 777 .; printf old | tee locked mapped; chmod 666 locked mapped")
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "bash", "-c", enterUnprivilegedUser, "bash",
		f.Cluster.Config.Binary, f.Cluster.Hosts[0].TLSDirectory,
		"timeout", "120", "/usr/bin/python3", "-c", takeOverAsUser, f.Cluster.Gateways[0].Address,
		filepath.Base(f.Hosts[0].Directory)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), "WARN")
	f.WaitForTree(e2e.Tree{"locked": "new", "mapped": "new", "log": "new"})
}
