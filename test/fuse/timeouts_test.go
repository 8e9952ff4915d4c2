package fuse

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestAttributeIoctlsFailWithENOTTY(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(`
FS_IOC_GETFLAGS = 0x80086601
write_file(local + "doc", b"content")
for path in local + "doc", local:
    try:
        fcntl.ioctl(os.open(path, os.O_RDONLY), FS_IOC_GETFLAGS, bytes(8))
        assert False, "the ioctl succeeded"
    except OSError as error:
        assert error.errno in (errno.ENOTTY, errno.EOPNOTSUPP), error`)
}

// The kernel repeats a failed read-ahead for the one page that the program needs.
func TestReadFailsAfterOneTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease, MountArgs: []string{fmt.Sprint("--timeout=", timeout)},
	})
	content := e2e.GenerateContent(1, 700_000)
	f.ImportObject("doc", content)
	reader := f.Hosts[0].OpenFile("doc", os.O_RDONLY)
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: []string{"GetObject"}, KeyPrefix: f.Bucket.Prefix})
	startTime := time.Now()
	_, err := reader.ReadRange(0, 1<<20)
	require.Error(t, err)
	require.Less(t, time.Since(startTime), 2*timeout)
	f.SetStoreFaults(control.Faults{})
	e2e.RequireHandleContent(t, reader, content)
}

// The lookups of one open share an answer, which must not reach the thread's next open.
func TestOpensOfAPopularFileReturnTheNewestRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
saved = mmap.mmap(-1, 1)

def read_repeatedly():
    while (oldest := saved[0]) < 60:
        content = read_file(local + "doc")
        assert content[0] >= oldest and content == content[:1] * (4000 + content[0]), (oldest, content[0], len(content))

write_file(remote + "doc", bytes(4000))
readers = [start_process(read_repeatedly) for _ in range(8)]
for sequence in range(1, 61):
    write_file(remote + "doc", bytes([sequence]) * (4000 + sequence))
    saved[0] = sequence
    time.sleep(0.02)
join_processes(readers)`)
}

// The kernel runs the creates one after another. With a whole timeout of 2 s for each, they would need over 120 s.
func TestTimeoutsOfCallsInOneDirectoryDoNotAddUp(t *testing.T) { requireQueuedCallsFail(t, nil) }

func TestTimeoutsOfCallsInOneDirectoryDoNotAddUpUnderAValidLease(t *testing.T) {
	requireQueuedCallsFail(t, []string{"--lease=5m"})
}

func requireQueuedCallsFail(t *testing.T, gatewayArgs []string) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, gatewayArgs)
	program := f.StartSuspendedPython(`
suspend_program()
run_threads(*[lambda index=index: require_equal(get_errno(os.open, str(index), os.O_CREAT), errno.EIO)
    for index in range(60)])`)
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("before", nil) })
	setPartitioned(true)
	require.NoError(t, program.FinishScript())
	setPartitioned(false)
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("after", nil) })
}

func TestTimeoutsOfCallsInOneDirectoryDoNotAddUpWithoutTheBucket(t *testing.T) {
	require.Less(t, countChangesWithoutTheBucket(t, 10), 7)
}

// With a whole timeout of 2 s for each call, either kind would need over 120 s.
func TestTimeoutsOfManyCallsInOneDirectoryDoNotAddUpWithoutTheBucket(t *testing.T) {
	require.Less(t, countChangesWithoutTheBucket(t, 60), 30)
}

// countChangesWithoutTheBucket makes callCount concurrent calls of each of two kinds, which must fail. Only a call that
// gets a timeout of its own sends its change.
func countChangesWithoutTheBucket(t *testing.T, callCount int) int {
	f, _ := e2e.StartClusterWithShortTimeout(t, e2e.LongLease)
	for index := range callCount { // On a busy machine, a save can exceed the short timeout.
		f.WaitUntil(func() error { return f.Hosts[0].WriteFile(fmt.Sprint("old-", index), []byte("text\n")) })
	}
	program := f.StartSuspendedPython(`
suspend_program()
for change, prefix in ((os.mkdir, "new"), (os.unlink, "old")):
    run_threads(*[lambda index=index: require_equal(get_errno(change, f"{prefix}-{index}"), errno.EIO)
        for index in range(` + fmt.Sprint(callCount) + `)])`)
	f.ApplyToGateways(control.Rule{Action: control.Disconnect})
	f.WaitForClusterProblem("has no contact")
	counts := countRequests(f, program.FinishScript)
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("after", nil) })
	return counts["mount.create"] + counts["mount.remove"] + counts["mount.mutate_with_page"]
}

func TestKnownBugTimeoutsOfLookupsAddUpWithoutTheBucket(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	host, err := f.Cluster.AddHost(t.Context(), "--consistency=strict", "--timeout=2s")
	require.NoError(t, err)
	f.WaitUntil(func() error {
		_, err := f.Hosts[0].TryScript("stat " + host.MountPath + "/" + f.Directory)
		return err
	})
	f.ApplyToGateways(control.Rule{Action: control.Disconnect})
	f.WaitForClusterProblem("has no contact")
	violation := f.FindViolation("True", `mount = "`+host.MountPath+`"
start_time = time.monotonic()
run_threads(*[lambda index=index: require_eio(lambda: os.mkdir(f"{mount}/{index}")) for index in range(4)])
print(time.monotonic() - start_time < 7)`)
	f.SetStoreFaults(control.Faults{})
	devclustertest.ExpectViolation(t, "outages/12", violation)
}

// writeUntilTimeout writes block to a new file blockCount times, of which the last has timed out.
func writeUntilTimeout(f *e2e.Fixture) (file *fileagent.File, block string, blockCount int) {
	t, daemon := f.T, f.AddHostWithShortTimeout()
	f.WaitUntil(func() (err error) {
		file, err = daemon.Open("doc", os.O_WRONLY|os.O_CREATE)
		return err
	})
	host, gateways, block := f.Cluster.Hosts[len(f.Cluster.Hosts)-1], f.Cluster.Gateways, e2e.GenerateContent(1, 100_000)
	require.NoError(t, host.SetBlockedPeers(t.Context(), gateways, gateways))
	blockCount = 1
	for file.WriteAll([]byte(block)) == nil {
		blockCount++
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	return file, block, blockCount
}

func TestWriterWithoutLocksRepeatsWriteThatTimedOut(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1})
	file, block, blockCount := writeUntilTimeout(f)
	require.Error(t, file.Sync(), "the content is incomplete")
	f.WaitUntil(func() error { return file.WriteAll([]byte(block)) })
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": strings.Repeat(block, blockCount)})
}

func TestShorterWriteDoesNotRepeatWriteThatTimedOut(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	file, block, blockCount := writeUntilTimeout(f)
	f.WaitUntil(func() error { return file.WriteAll([]byte(block[:10])) })
	require.Error(t, file.Sync(), "the content is incomplete")
	require.NoError(t, file.WriteAll([]byte(block[10:])))
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": strings.Repeat(block, blockCount)})
}

func TestWriteBackWithoutLeaseIsSavedAfterPartition(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, nil)
	f.Hosts[1].RunScript("printf 'old old' > doc; printf x > probe")
	file, probe := openWithRetries(f, "doc", os.O_RDWR), openWithRetries(f, "probe", os.O_WRONLY)
	f.WaitUntil(func() error { return file.WriteRange(4, []byte("new")) })
	f.WaitUntil(func() error { return file.StoreMapped([]byte("new")) })
	setPartitioned(true)
	f.WaitUntil(func() error {
		if probe.WriteRange(0, []byte("x")) == nil {
			return errors.New("the host still trusts its lease")
		}
		return nil
	})
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	setPartitioned(false)
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": "new new", "probe": "x"})
}

// storeAfterTimeoutOfSave returns a handle that has stored "one" and then "two", and whose msync has timed out after
// each.
func storeAfterTimeoutOfSave(t *testing.T) (f *e2e.Fixture, file *fileagent.File, setPartitioned func(bool)) {
	f, setPartitioned = e2e.StartClusterWithShortTimeout(t, e2e.LongLease)
	f.Hosts[1].MustWriteFile("doc", "old")
	file = openWithRetries(f, "doc", os.O_RDWR)
	f.WaitUntil(func() error { return file.StoreMapped([]byte("one")) })
	setPartitioned(true)
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	require.NoError(t, file.StoreMapped([]byte("two")))
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	return f, file, setPartitioned
}

func TestWriteBackAfterTimeoutOfSaveIsSavedAfterPartition(t *testing.T) {
	f, file, setPartitioned := storeAfterTimeoutOfSave(t)
	setPartitioned(false)
	var content []byte
	f.WaitUntil(func() (err error) {
		content, err = file.ReadRange(0, 3)
		return err
	})
	require.Equal(t, "two", string(content))
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": "two"})
}

func TestWriteBackOfKilledProcessAfterTimeoutOfSaveBecomesConflictCopy(t *testing.T) {
	f, _, setPartitioned := storeAfterTimeoutOfSave(t)
	require.NoError(t, f.Hosts[0].Kill())
	setPartitioned(false)
	f.Hosts = f.Hosts[1:]
	f.WaitForTree(e2e.Tree{"doc": "one", "doc.conflict": "two"})
}
