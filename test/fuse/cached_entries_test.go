package fuse

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// cachedDirectories defines cache_directory, after which the kernel of host 0 has the entries of NAME/inner.
// open with O_PATH makes no request of its own, so require_absent sees an outdated entry.
const cachedDirectories = `
def cache_directory(name):
    os.makedirs(remote + name + "/inner")
    write_file(remote + name + "/inner/file", b"content")
    for _ in range(2):
        os.stat(local + name + "/inner/file")

def require_absent(name):
    for path in (name + "/inner", name):
        try:
            os.open(local + path, os.O_PATH)
        except FileNotFoundError:
            continue
        raise AssertionError(f"{path} exists, expected ENOENT")
`

func TestPathOfACachedDirectoryEndsWithAnotherHostsChange(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(cachedDirectories + `
import shutil
def rename_away(path):
    os.rename(path, path + "-new")

for index, delay in enumerate((0, 0, 0.3, 1.2)):
    for name, change in ((f"renamed{index}", rename_away), (f"removed{index}", shutil.rmtree)):
        cache_directory(name)
        time.sleep(delay)
        change(remote + name)
        require_absent(name)`)
}

func TestCachedDirectoryIsRecalledAfterItsHostHasChangedIt(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(cachedDirectories + `
for index in range(4):
    os.mkdir(local + f"parent{index}")
    for source, target in ((f"a{index}", f"b{index}"), (f"c{index}", f"parent{index}/c"), (f"d{index}", f"d{index}")):
        cache_directory(source)
        os.chmod(local + source, 0o750)
        os.rename(local + source, local + target)
        os.rename(remote + target, remote + target + "-new")
        require_absent(target)`)
}

func TestRecallKeepsThePathOfAWorkingDirectory(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(cachedDirectories + `
cache_directory("outer")
os.chdir(local + "outer/inner")
os.chmod(remote + "outer", 0o750)
require_equal(os.getcwd(), local + "outer/inner")
require_equal(stat.S_IMODE(os.stat("..").st_mode), 0o750)`)
}

func TestPausedHostForgetsTheDirectoriesThatItsKernelHasCached(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.RunPython(cachedDirectories + fmt.Sprintf("mount = %d", f.Cluster.Hosts[0].PID()) + `
import signal
cache_directory("outer")
os.kill(mount, signal.SIGSTOP)
try:
    os.rename(remote + "outer", remote + "new")
finally:
    threading.Timer(0.3, os.kill, (mount, signal.SIGCONT)).start()
require_absent("outer")`)
}

func TestHostsRenameTheirSiblingsOfDirectoriesThatBothHaveCached(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(cachedDirectories + `
def rename_repeatedly(directory, own):
    for index in range(50):
        for name in os.listdir(directory):
            os.path.exists(directory + name + "/inner")
        os.rename(f"{directory}{own}{index}", f"{directory}{own}{index + 1}")

for name in ("a0", "b0"):
    cache_directory(name)
run_threads(lambda: rename_repeatedly(local, "a"), lambda: rename_repeatedly(remote, "b"))
require_equal([read_file(local + name + "/inner/file") for name in ("a50", "b50")], [b"content"] * 2)`)
}

// racingDirectoryRenames requires that use_path fails for the old path of a directory.
const racingDirectoryRenames = cachedDirectories + `
def rename_directory(directory, name, suffix):
    try:
        os.rename(directory + name, directory + name + suffix)
    except FileNotFoundError:
        return
    try:
        use_path(local + name + "/inner/file")
    except FileNotFoundError:
        return
    raise AssertionError(f"{name} exists, expected ENOENT")

for index in range(10):
    name = f"claim{index}"
    cache_directory(name)
    delayed = threading.Timer(index * 0.001, rename_directory, (local, name, "-local"))
    delayed.start()
    rename_directory(remote, name, "-remote")
    delayed.join()`

func TestOldPathEndsWithTheRenameThatBeatsThisHostsOwn(t *testing.T) {
	f := e2e.StartDistantCluster(t)
	for index, call := range []string{
		"os.stat(path)", "os.chmod(path, 0o600)", "os.chown(path, -1, -1)", "os.utime(path)", "os.truncate(path, 0)",
		"os.listxattr(path)", "os.statvfs(path)", `os.symlink("file", path + "-link")`,
	} {
		f.RunPython(fmt.Sprintf(`
local, remote = (f"{directory}%d/" for directory in (local, remote))
os.mkdir(local)
use_path = lambda path: %s`, index, call) + racingDirectoryRenames)
	}
}

func TestOldPathOfAnUntraceableCallerEndsWithTheRenameThatBeatsThisHostsOwn(t *testing.T) {
	e2e.StartDistantClusterWithoutTracing(t, 2*time.Millisecond).RunPython("use_path = os.stat" + racingDirectoryRenames)
}

func TestKernelLooksUpADirectoryOnlyOncePerLease(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, MountArgs: []string{"--log-requests"}})
	f.RunPython(cachedDirectories + `
cache_directory("outer")
for _ in range(200):
    os.stat(local + "outer/inner/file")`)
	countLookups := func(name string) int {
		return strings.Count(f.Cluster.Hosts[0].ReadLogTail(10_000), strconv.Quote(name))
	}
	require.GreaterOrEqual(t, countLookups("file"), 200)
	mayTrace := caller.CheckTracing() == nil || caller.MayTraceCallers()
	require.Equal(t, mayTrace, countLookups("inner") < 100)
}

func TestOldPathOfARingEndsWithTheRenameThatBeatsThisHostsOwn(t *testing.T) {
	skipWithoutRings(t)
	e2e.StartDistantCluster(t).RunPython(ringDefinitions + `
ring = Ring()
def use_path(path):
    result = ring.submit_request(18, -100, buffer=ctypes.create_string_buffer(path.encode()))  # IORING_OP_OPENAT
    if result < 0:
        raise OSError(-result, path)
` + racingDirectoryRenames)
}

// The open must fall between the two renames, so the test repeats the race until it does.
func TestKnownBugPathOpenFindsTheOldNameDuringThisHostsOwnRename(t *testing.T) {
	f := e2e.StartDistantCluster(t)
	devclustertest.ExpectRepeatedViolation(t, "O_PATH beside a rename", func() error {
		_, err := f.TryPython(`
local = tempfile.mkdtemp(dir=local) + "/"
remote += os.path.basename(local[:-1]) + "/"
use_path = lambda path: os.open(path.removesuffix("/inner/file"), os.O_PATH)` + racingDirectoryRenames)
		if err != nil {
			require.ErrorContains(t, err, "exists, expected ENOENT")
		}
		return err
	})
}
