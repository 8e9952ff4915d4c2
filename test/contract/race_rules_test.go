package contract

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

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
	f.RunTool("node", "wait") // The survivor must have every change.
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

func TestPutToTheVacantNameOfABackupSaveKeepsTheEarlierPut(t *testing.T) {
	for name, test := range map[string]struct {
		// prepare precedes the first PUT, and finish follows the second.
		prepare, finish func(editor *e2e.Process) error
		expected        string
	}{
		"rewrite by a stale reader": {
			readDocument, func(p *e2e.Process) error { return replaceFunctions["truncate"](p, "doc") },
			"edited text,first,second",
		},
		"rename by a stale reader": {
			readDocument, func(p *e2e.Process) error { return replaceFunctions["rename"](p, "doc") }, "edited text,first,second",
		},
		"new file of a stale reader": {
			readDocument, func(p *e2e.Process) error {
				return errors.Join(p.Unlink("doc"), p.WriteFile("doc", []byte("edited text")))
			}, "edited text,first,second",
		},
		"earlier temporary file": {
			func(p *e2e.Process) error { return p.WriteFile("doc.tmp", []byte("edited text")) },
			func(p *e2e.Process) error { return p.Rename("doc.tmp", "doc") }, "edited text,first,second",
		},
		"later temporary file": {
			func(*e2e.Process) error { return nil }, func(p *e2e.Process) error { return replaceFunctions["rename"](p, "doc") },
			"edited text",
		},
		"current reader": {
			readDocument, func(p *e2e.Process) error {
				return errors.Join(readDocument(p), replaceFunctions["truncate"](p, "doc"))
			}, "edited text",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			f.ImportObject("doc", "base")
			require.NoError(t, test.prepare(editor))
			f.ImportObject("doc", "first")
			require.NoError(t, editor.Rename("doc", "doc~"))
			f.RunTool("sync", f.Directory)
			f.ImportObject("doc", "second")
			require.NoError(t, errors.Join(test.finish(editor), f.Hosts[1].Unlink("doc~")))
			f.RunTool("sync", f.Directory)
			require.Equal(t, test.expected, strings.ReplaceAll(f.Hosts[1].RunScript("grep -h . doc* | sort"), "\n", ","))
		})
	}
}

func TestRenameThatLosesToAPutRestoresNoRemovedObject(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("draft", "draft")
	for _, body := range []string{"first", "second"} {
		f.ImportObject("report", body)
		f.Hosts[0].RunScript("rm report")
		f.RunTool("sync", f.Directory)
	}
	f.ImportObject("report", "current")
	time.Sleep(6 * time.Second) // Until then the last unlink can be part of the save.
	require.NoError(t, f.Hosts[0].Rename("draft", "report"))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"report": "current", "report.conflict": "draft"}))
}

func readDocument(editor *e2e.Process) error {
	_, err := editor.ReadFile("doc")
	return err
}
