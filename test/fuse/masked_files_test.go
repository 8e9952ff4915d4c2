package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Each command mounts override on container/settings. A container runtime mounts on a descriptor.
var maskCommands = map[string]string{
	"path": "mount --bind override container/settings",
	"descriptor": `python3 -c '
import ctypes, os
libc, MS_BIND = ctypes.CDLL(None), 4096
target = libc.syscall(437, -100, b"container/settings", (ctypes.c_uint64 * 3)(os.O_PATH), ctypes.c_size_t(24))
assert libc.mount(b"override", b"/proc/self/fd/%d" % target, None, ctypes.c_ulong(MS_BIND), None) == 0'`,
}

func TestOpensAndSavesDoNotUncoverAMaskedFile(t *testing.T) {
	for name, mask := range maskCommands {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			runInMountNamespace(f, `echo shared > $volume/settings; echo private > override; mkdir container
				mount --bind $volume container; `+mask+`
				exec 5< $volume/settings 6< $volume/settings; [ "$(cat container/settings)" = private ]
				echo rewritten > $remote/settings
				[ "$(stat -c %s $volume/settings)" = 10 ]
				[ "$(cat $volume/settings container/settings | xargs)" = "rewritten private" ]
				echo local > $volume/settings
				[ "$(cat - $remote/settings container/settings <&5 | xargs)" = "shared local private" ]
				exec 5<&- 6<&-; [ "$(cat $volume/settings container/settings | xargs)" = "local private" ]`)
		})
	}
}

// Not every kernel drops an entry after EIO.
func TestLookupThatTimesOutDoesNotUncoverAMaskedFile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].RunScript("mkdir volume; echo shared > volume/settings")
	f.Hosts[0] = f.AddHostWithShortTimeout()
	container := f.StartSuspendedScript(`export volume=$PWD/volume; cd ` + t.TempDir() + `; ` + e2e.FormatPython(`
import subprocess
libc, CLONE_NEWNS, volume = ctypes.CDLL(None), 0x20000, os.environ["volume"]
assert libc.unshare(CLONE_NEWNS) == 0
subprocess.run("mount --make-rprivate /; echo private > override; mkdir container; "
    "until mount --bind $volume container; do :; done; "
    "until mount --bind override container/settings; do :; done", shell=True)
suspend()
while subprocess.run("cat container/settings > content", shell=True).returncode != 0:
    pass
assert open("content").read() == "private\n"`))
	f.Cluster.Gateways[0].Pause()
	_, err := f.Hosts[0].Stat("volume/settings")
	require.Error(t, err)
	f.Cluster.Gateways[0].Resume()
	require.NoError(t, container.FinishScript())
}

// An open through /proc, like one through a bind-mounted file, has no lookup that could give it its own kernel inode.
func TestReopenOfAMappedFileNeverGetsTheMappedRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(local + "doc", b"older")
older = os.open(local + "doc", os.O_RDONLY)
with mmap.mmap(older, 0, access=mmap.ACCESS_COPY) as mapping:
    require_equal(mapping[:], b"older")
    write_file(remote + "doc", b"newer")
    try:
        os.open(f"/proc/self/fd/{older}", os.O_RDONLY)
        assert False, "the open succeeded"
    except OSError as error:
        require_equal(error.errno, errno.ESTALE)
    require_equal([mapping[:], read_file(local + "doc")], [b"older", b"newer"])
require_equal(read_file(f"/proc/self/fd/{older}"), b"newer")`)
}
