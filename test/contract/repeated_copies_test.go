package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutThatTwoStaleReadersReplaceHasOneConflictCopy(t *testing.T) {
	for name, removesCopy := range map[string]bool{"copy stays": false, "copy is removed": true} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("other", "other")
			f.ImportObject("doc", "old")
			first, second := f.StartProcess(0), f.StartProcess(1)
			first.RequireContent("doc", "old")
			second.RequireContent("doc", "old")
			f.ImportObject("doc", "object")
			f.Hosts[0].RunScript("rm doc")
			first.MustWriteFile("doc", "first")
			f.WaitForTree(e2e.Tree{"other": "other", "doc": "first", "doc.conflict": "object"})
			f.DeleteObject("doc")
			if removesCopy {
				f.Hosts[0].RunScript("rm doc.conflict-*")
			}
			f.RunTool("sync", f.Directory)
			second.MustWriteFile("doc", "second")
			require.NoError(t, f.SyncAndCompare(e2e.Tree{"other": "other", "doc": "second", "doc.conflict": "object"}))
		})
	}
}

func TestReadThroughAHardLinkCountsForThePutOfItsFile(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "object")
	f.Hosts[1].RunScript("ln doc link")
	editor := f.StartProcess(0)
	file := editor.OpenFile("link", os.O_RDWR)
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, file, "object")
	f.Hosts[1].RunScript("rm link")
	require.NoError(t, errors.Join(file.WriteAll([]byte("edited")), file.Close()))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "edited"}))
}
