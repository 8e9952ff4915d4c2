package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStaleReaderThatUnlinksAnEditedAndRenamedPutKeepsIt(t *testing.T) {
	for name, script := range map[string]string{
		"rename-first": "mv doc done; printf O 1<> done",
		"edit-first":   "printf O 1<> doc; mv doc done",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			reader := f.StartProcess(0)
			f.ImportObject("doc", "base")
			reader.RequireContent("doc", "base")
			f.ImportObject("doc", "object")
			f.Hosts[1].RunScript(script)
			require.NoError(t, errors.Join(f.SyncAndCompare(e2e.Tree{"done": "Object"}), reader.Unlink("done")))
			require.NoError(t, f.SyncAndCompare(e2e.Tree{"done.conflict": "object"}))
		})
	}
}

func TestCopyInPlaceWhileAFileIsWrittenWinsAgainstItsRename(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("printf Monday > log.1; printf Tue > log")
	f.RunTool("sync", f.Directory)
	f.CopyInPlace("log.1")
	require.NoError(t, f.Hosts[0].StartWrite("log", os.O_WRONLY|os.O_APPEND, "sday").Close())
	require.NoError(t, f.Hosts[0].Rename("log", "log.1"))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"log.1": "Monday", "log.conflict.1": "Tuesday"}))
}

func TestPutThatIsNotProvenOlderThanATemporaryFileWins(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.WaitForMeasuredFeed() // until then a create lists its key
	f.ImportObject("doc", "base")
	scanRule := control.Rule{Action: control.Hold, Operations: []string{"ListObjectVersions"},
		KeyPrefix: f.Bucket.Prefix}
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{scanRule},
		Feed:  control.FeedFaults{Stalled: true},
	})
	f.PutObject("doc", "object")
	f.Hosts[0].MustWriteFile("doc.tmp", "file")
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.Hosts[0].Rename("doc.tmp", "doc"))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "object", "doc.conflict": "file"}))
}

func TestReadThatARecoveryCannotOrderCountsAsStale(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.ImportObject("state", "object")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RequireContent("state", "object")
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	f.RunTool("recover", "--lost", "2,3")
	f.WaitForOutput(f.Hosts[0], "touch probe && rm probe", "")
	f.Hosts[0].MustWriteFile("state", "new state")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"state": "new state", "state.conflict": "object"}))
}

func TestWriteAfterAMergeReplacesTheOtherHoldersByte(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "table", b"abc")
for path in (local + "first", remote + "second"):
    fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
table, other = os.open(local + "table", os.O_RDWR), os.open(remote + "table", os.O_RDWR)
os.read(table, 3)
for descriptor, content, offset in ((other, b"B", 1), (table, b"A", 0), (table, b"X", 1)):
    os.pwrite(descriptor, content, offset)
    os.fsync(descriptor)`)
	f.WaitForTree(e2e.Tree{"table": "AXc", "first": "", "second": ""})
}
