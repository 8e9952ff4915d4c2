package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestStaleReaderThatUnlinksAnEditedAndRenamedPutKeepsIt(t *testing.T) {
	for name, script := range map[string]string{
		"rename-first": "mv doc done; printf O 1<> done",
		"edit-first":   "printf O 1<> doc; mv doc done",
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			reader := f.startProcess(0)
			f.importObject("doc", "base")
			reader.requireContent("doc", "base")
			f.importObject("doc", "object")
			f.hosts[1].runScript(script)
			require.NoError(t, errors.Join(f.syncAndCompare(tree{"done": "Object"}), reader.Unlink("done")))
			require.NoError(t, f.syncAndCompare(tree{"done.conflict": "object"}))
		})
	}
}

func TestCopyInPlaceWhileAFileIsWrittenWinsAgainstItsRename(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("printf Monday > log.1; printf Tue > log")
	f.runTool("sync", f.directory)
	f.copyInPlace("log.1")
	require.NoError(t, f.hosts[0].startWrite("log", os.O_WRONLY|os.O_APPEND, "sday").Close())
	require.NoError(t, f.hosts[0].Rename("log", "log.1"))
	require.NoError(t, f.syncAndCompare(tree{"log.1": "Monday", "log.conflict.1": "Tuesday"}))
}

func TestPutThatIsNotProvenOlderThanATemporaryFileWins(t *testing.T) {
	f := startMinimalCluster(t)
	f.waitForMeasuredFeed() // until then a create lists its key
	f.importObject("doc", "base")
	scanRule := control.Rule{Action: control.Hold, Operations: []string{"ListObjectVersions"},
		KeyPrefix: f.bucket.Prefix}
	f.setStoreFaults(control.Faults{
		Rules: []control.Rule{scanRule},
		Feed:  control.FeedFaults{Stalled: true},
	})
	f.putObject("doc", "object")
	f.hosts[0].writeFile("doc.tmp", "file")
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	require.NoError(t, f.syncAndCompare(tree{"doc": "object", "doc.conflict": "file"}))
}

func TestReadThatARecoveryCannotOrderCountsAsStale(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.importObject("state", "object")
	f.runTool("sync", f.directory)
	f.hosts[0].requireContent("state", "object")
	f.cluster.Gateways[1].Kill()
	f.cluster.Gateways[2].Kill()
	f.runTool("recover", "--lost", "2,3")
	f.waitForOutput(f.hosts[0], "touch probe && rm probe", "")
	f.hosts[0].writeFile("state", "new state")
	require.NoError(t, f.syncAndCompare(tree{"state": "new state", "state.conflict": "object"}))
}

func TestWriteAfterAMergeReplacesTheOtherHoldersByte(t *testing.T) {
	f := useSharedCluster(t)
	f.runPython(`
write_file(local + "table", b"abc")
for path in (local + "first", remote + "second"):
    fcntl.flock(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
table, other = os.open(local + "table", os.O_RDWR), os.open(remote + "table", os.O_RDWR)
os.read(table, 3)
for descriptor, content, offset in ((other, b"B", 1), (table, b"A", 0), (table, b"X", 1)):
    os.pwrite(descriptor, content, offset)
    os.fsync(descriptor)`)
	f.waitForTree(tree{"table": "AXc", "first": "", "second": ""})
}
