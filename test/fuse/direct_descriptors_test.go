package fuse

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestWritesOfClosedDirectDescriptorsSurviveTheCrashOfTheirHost(t *testing.T) {
	skipWithoutRings(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[0].RunScript("printf old | tee edited rewritten registered beside")
	script := f.StartSuspendedScript(e2e.FormatPython(ringDefinitions + `
flags_by_name = {"edited": 0, "rewritten": os.O_TRUNC, "created": os.O_CREAT, "beside": 0}
rings = {name: Ring() for name in [*flags_by_name, "registered"]}
for name, flags in flags_by_name.items():
    rings[name].open_direct(name, os.O_WRONLY | flags)
other_open, descriptor = os.open("beside", os.O_WRONLY), os.open("registered", os.O_WRONLY)
assert libc.syscall(427, rings["registered"].descriptor, 2, ctypes.byref(ctypes.c_int(descriptor)), 1) == 0
assert rings["registered"].write_bytes(0, b"D", 2, is_direct=True) == 1
os.close(descriptor)
for ring in rings.values():
    assert ring.write_bytes(0, b"n", 0, is_direct=True) + ring.write_bytes(0, b"e", 1, is_direct=True) == 2
os.close(other_open)
os.chdir("/")
del os.environ["PWD"]
suspend()
for ring in rings.values():
    ring.close_direct()`))
	f.Hosts[1].RequireContent("edited", "old")
	host := f.Cluster.Hosts[0]
	require.NoError(t, errors.Join(host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, nil), script.FinishScript()))
	host.Kill()
	f.WaitUntil(func() error {
		return f.CompareBucket(e2e.Tree{
			"edited": "old", "edited.conflict": "ned", "rewritten": "old", "rewritten.conflict": "ne",
			"beside": "old", "beside.conflict": "ned", "registered": "olD", "registered.conflict": "neD",
			"created.conflict": "ne",
		})
	})
}

func TestRingWritesBesideADescriptorMakeOneSave(t *testing.T) {
	skipWithoutRings(t)
	f := e2e.StartMinimalCluster(t, e2e.LongLease...)
	f.Hosts[0].MustWriteFile("doc", "old")
	counts := countRequests(f, func() error {
		_, err := f.Hosts[0].TryScript(e2e.FormatPython(ringDefinitions + `
ring, descriptor = Ring(), os.open("doc", os.O_WRONLY)
os.close(os.dup(descriptor))
assert libc.syscall(427, ring.descriptor, 2, ctypes.byref(ctypes.c_int(descriptor)), 1) == 0
for offset in range(20):
    assert ring.write_bytes(0, b"x", offset, is_direct=True) == 1
os.close(descriptor)`))
		return err
	})
	require.EqualValues(t, 1, counts["mount.save"])
}

func TestSearchOfManyDescriptorsIsBoundedByTheRingWriteCount(t *testing.T) {
	skipWithoutRings(t)
	f := e2e.StartMinimalCluster(t, e2e.LongLease...)
	f.Hosts[0].MustWriteFile("doc", "old")
	counts := countRequests(f, func() error {
		_, err := f.Hosts[0].TryScript(e2e.FormatPython(ringDefinitions + `
other_descriptors = [os.open("/dev/null", os.O_RDONLY) for _ in range(300)]
ring, descriptor = Ring(), os.open("doc", os.O_WRONLY)
for offset in range(40):
    assert ring.write_bytes(descriptor, b"x", offset) == 1
os.close(descriptor)`))
		return err
	})
	require.EqualValues(t, 7+1, counts["mount.save"], "expected 7 staged writes before the search of 512, and the close")
	f.Hosts[0].RequireContent("doc", strings.Repeat("x", 40))
}

func TestLargeAppendThroughADirectDescriptorIsNotSplit(t *testing.T) {
	skipWithoutRings(t)
	require.NoError(t, e2e.UseSharedCluster(t).CheckConcurrentAppends([]int{0, 1}, 2500000, 6, ringDefinitions+`
ring = Ring()
def append_record(descriptor, letter):
    if ring.request_count == 0:
        ring.open_direct("log", os.O_WRONLY | os.O_APPEND)
    written_count = ring.write_bytes(0, letter * 2500000, 0, is_direct=True)
    assert ring.submit_request(3, 0, is_direct=True) == 0  # IORING_OP_FSYNC
    return written_count`))
}
