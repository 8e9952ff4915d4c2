package locks

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// lockWithFullRegistry runs in a mount namespace of its own, whose /run it fills after the start of a mount.
const lockWithFullRegistry = `
import errno, fcntl, os, subprocess, sys
binary, tls, gateway, subdirectory = sys.argv[1:]
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", "/run"], check=True)
os.mkdir("/run/files")
command = [binary, "mount", "/run/files", "--gateways", gateway, "--tls-dir", tls, "--subdirectory", subdirectory,
    "--notify-parent"]
mount = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
    env={"PATH": os.environ["PATH"], "DUPLEXFS_CONFIG": "/dev/null"})
descriptors = []

def add_lock():
    descriptors.append(os.open("/run/files/lock", os.O_RDONLY))
    fcntl.flock(descriptors[-1], fcntl.LOCK_SH)

def get_errno(function):
    try:
        function()
    except OSError as error:
        return errno.errorcode[error.errno]

try:
    assert mount.stdout.readline() == b"mounted\n"
    subprocess.run(["dd", "if=/dev/zero", "of=/run/filler"], stderr=subprocess.DEVNULL)
    add_lock()
    result = None
    while result is None and len(descriptors) < 600:
        result = get_errno(add_lock)
    print(result, get_errno(lambda: os.open("/run/files/new", os.O_WRONLY | os.O_CREAT | os.O_EXCL)))
    os.remove("/run/filler")
    add_lock()
finally:
    for descriptor in descriptors:
        os.close(descriptor)
    mount.terminate()
    mount.wait()
`

func TestMountRefusesALockThatItCannotRecordForFencing(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("lock", "")
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "timeout", "240", "python3", "-c",
		lockWithFullRegistry, f.Cluster.Config.Binary, f.Cluster.Hosts[0].TLSDirectory, f.Cluster.Gateways[0].Address,
		filepath.Base(f.Hosts[0].Directory)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "ENOLCK ENOSPC\n", string(output))
}
