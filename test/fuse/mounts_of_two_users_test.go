package fuse

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// writeAfterLostLock runs as root in a mount namespace of its own. A process of user 65534 locks a file on the mount of
// one user, which is then stopped, and writes through the mount of the other. It prints the result.
const writeAfterLostLock = `
import ctypes, errno, fcntl, os, signal, subprocess, sys
binary, tls, gateway, subdirectory, lock_user, write_user, runtime_directory = sys.argv[1:]
user, home = 65534, "/run/user/65534"
subprocess.run(["bash", "-ec", f"""mount -t tmpfs tmpfs /run; mknod -m 666 /run/fuse c 10 229
    mount -t tmpfs -o mode=1777 tmpfs /dev/shm; echo user_allow_other > /run/fuse.conf
    mount --bind /run/fuse /dev/fuse; mount --bind /run/fuse.conf /etc/fuse.conf
    mkdir -p {home}/other; cp {binary} {home}/duplexfs; chown -R {user}:{user} {home}
    for owner in {lock_user} {write_user}; do
        mkdir -p {home}/$owner /run/user/$owner; cp -r {tls} {home}/tls-$owner
        chown -R $owner:$owner {home}/$owner {home}/tls-$owner; chown $owner /run/user/$owner
    done"""], check=True)
os.chdir(home)
mounts = []

def start_mount(owner):
    command = ["./duplexfs", "mount", str(owner), "--gateways", gateway, "--tls-dir", f"tls-{owner}",
        "--subdirectory", subdirectory, "--notify-parent"]
    if owner not in (0, user):  # Such a user needs that capability to serve others.
        command = ["--inh-caps=+sys_ptrace", "--ambient-caps=+sys_ptrace", *command, "--allow-other"]
    command = ["setpriv", f"--reuid={owner}", f"--regid={owner}", "--clear-groups", *command]
    environment = {"PATH": os.environ["PATH"], "DUPLEXFS_CONFIG": "/dev/null",
        "XDG_RUNTIME_DIR": runtime_directory if owner == user else f"/run/user/{owner}"}
    mounts.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=environment))
    assert mounts[-1].stdout.readline() == b"mounted\n"

def try_write(path):
    try:
        with open(path, "w") as file:
            file.write("new")
    except OSError as error:
        return errno.errorcode[error.errno]
    return "written"

lock_user, write_user = int(lock_user), int(write_user)
try:
    start_mount(lock_user)
    start_mount(write_user)
    holder = os.fork()
    if holder == 0:
        try:
            os.setgid(user), os.setuid(user)
            ctypes.CDLL(None).prctl(4, 1)  # PR_SET_DUMPABLE, as after an execve
            lock = os.open(f"{lock_user}/lock", os.O_RDONLY)
            fcntl.flock(lock, fcntl.LOCK_EX)
            print(try_write(f"{write_user}/held"), flush=True)
            os.kill(os.getpid(), signal.SIGSTOP)
            print(try_write(f"{write_user}/lost"), flush=True)
            os.closerange(lock, lock + 1)
            print(try_write(f"{write_user}/closed"), flush=True)
        finally:
            os._exit(0)
    os.waitpid(holder, os.WUNTRACED)
    mounts[0].terminate()
    mounts[0].wait()
    os.kill(holder, signal.SIGCONT)
    os.waitpid(holder, 0)
finally:
    for mount in mounts:
        mount.kill()`

func runWriteAfterLostLock(t *testing.T, lockUser, writeUser, runtimeDirectory string) []string {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("chmod 777 .; touch lock")
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "timeout", "240", "/usr/bin/python3", "-c",
		writeAfterLostLock, f.Cluster.Config.Binary, f.Cluster.Hosts[0].TLSDirectory, f.Cluster.Gateways[0].Address,
		filepath.Base(f.Hosts[0].Directory), lockUser, writeUser, runtimeDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.Fields(string(output))
}

func TestHolderIsFencedOnTheMountsOfOtherUsers(t *testing.T) {
	for name, variant := range map[string]struct{ lockUser, writeUser, runtimeDirectory string }{
		"lock of root":            {"0", "65534", "/run/user/65534"},
		"write of root":           {"65534", "0", "/run/user/65534"},
		"other runtime directory": {"65534", "0", "/run/user/65534/other"},
		"two users":               {"65534", "1", "/run/user/65534"},
	} {
		t.Run(name, func(t *testing.T) {
			results := runWriteAfterLostLock(t, variant.lockUser, variant.writeUser, variant.runtimeDirectory)
			require.Equal(t, []string{"written", "EIO", "written"}, results)
		})
	}
}

// No mount may let one user's registry fence the processes of another.
func TestKnownBugHolderOnTheMountOfAnotherUserIsNotFencedOnItsOwn(t *testing.T) {
	results := runWriteAfterLostLock(t, "1", "65534", "/run/user/65534")
	require.Len(t, results, 3)
	var violation error
	if results[1] != "EIO" {
		violation = errors.New("the expired holder has written through the mount of its own user")
	}
	devclustertest.ExpectViolation(t, "fencing across users", violation)
}
