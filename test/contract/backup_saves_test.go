package contract

import (
	"errors"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestReaderOfBackupKeepsThePutOfItsFormerName(t *testing.T) {
	for name, replaceFile := range replaceFunctions {
		for _, hasPut := range []bool{true, false} {
			t.Run(name+map[bool]string{true: "/put", false: "/no put"}[hasPut], func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				editor, expected := f.StartProcess(0), e2e.Tree{"doc": "edited text"}
				f.ImportObject("doc", "base")
				require.NoError(t, editor.Rename("doc", "backup"))
				editor.RequireContent("backup", "base")
				if hasPut {
					f.RunTool("sync", f.Directory)
					f.ImportObject("doc", "object")
					expected["doc.conflict"] = "object"
				}
				require.NoError(t, replaceFile(editor, "doc"))
				require.NoError(t, editor.Unlink("backup"))
				f.WaitForTree(expected)
			})
		}
	}
}

func TestOnlyAReadOfTheBackupCountsAsAReadOfThePut(t *testing.T) {
	for name, isRead := range map[string]bool{"read": true, "open": false} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor, expected := f.StartProcess(0), e2e.Tree{"doc": "edit"}
			f.ImportObject("doc", "base")
			editor.RequireContent("doc", "base")
			f.ImportObject("doc", "object")
			require.NoError(t, editor.Rename("doc", "backup"))
			if isRead {
				editor.RequireContent("backup", "object")
			} else {
				require.NoError(t, editor.OpenFile("backup", os.O_RDONLY).Close())
				expected["doc.conflict"] = "object"
			}
			require.NoError(t, errors.Join(editor.WriteFile("doc", []byte("edit")), editor.Unlink("backup")))
			f.WaitForTree(expected)
		})
	}
}

func TestRestoreFromBackupByAnotherProcessReplacesAVisiblePut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	f.Hosts[0].RunScript("mv doc backup")
	f.RunTool("sync", f.Directory)
	f.ImportObject("doc", "object")
	f.Hosts[0].RunScript("cp backup doc")
	f.WaitForTree(e2e.Tree{"doc": "base", "backup": "base"})
}

func TestStaleReaderThatOverwritesUnexportedLinkKeepsThePut(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	editor := f.StartProcess(0)
	f.HoldExports("link")
	f.ImportObject("doc", "base")
	editor.RequireContent("doc", "base")
	f.ImportObject("doc", "object")
	require.NoError(t, os.Link(f.Hosts[0].Directory+"/doc", f.Hosts[0].Directory+"/link"))
	require.NoError(t, editor.WriteFile("link", []byte("edit")))
	require.Equal(t, "edit\nedit\nobject", f.Hosts[0].RunScript("grep -h . * | sort"))
}

// The PUT is imported after the kernel's lookup of the source, while the rename checks the bucket for a delete.
func TestStaleReaderWhoseRenameOverlapsTheImportKeepsThePutOnce(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	editor := f.StartProcess(0)
	f.ImportObject("doc", "base")
	editor.RequireContent("doc", "base")
	f.WaitForMeasuredFeed()
	isChecking, isImported, renameErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var isDelayed atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsRequestTo(request, http.MethodHead, "doc") && !isDelayed.Swap(true) {
			close(isChecking)
			<-isImported
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	finishImport := sync.OnceFunc(func() { close(isImported) })
	defer finishImport()
	go func() { renameErrors <- editor.Rename("doc", "backup") }()
	<-isChecking
	f.PutObject("doc", "object")
	f.RunTool("sync", f.Directory+"/doc")
	finishImport()
	require.NoError(t, <-renameErrors)
	editor.MustWriteFile("doc", "edit")
	require.NoError(t, editor.Unlink("backup"))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "edit", "doc.conflict": "object"}))
}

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
