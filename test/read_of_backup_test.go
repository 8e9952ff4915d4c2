package test

import (
	"errors"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderOfBackupKeepsThePutOfItsFormerName(t *testing.T) {
	for name, replaceFile := range replaceFunctions {
		for _, hasPut := range []bool{true, false} {
			t.Run(name+map[bool]string{true: "/put", false: "/no put"}[hasPut], func(t *testing.T) {
				f := useSharedCluster(t)
				editor, expected := f.startProcess(0), tree{"doc": "edited text"}
				f.importObject("doc", "base")
				require.NoError(t, editor.Rename("doc", "backup"))
				editor.requireContent("backup", "base")
				if hasPut {
					f.runTool("sync", f.directory)
					f.importObject("doc", "object")
					expected["doc.conflict"] = "object"
				}
				require.NoError(t, replaceFile(editor, "doc"))
				require.NoError(t, editor.Unlink("backup"))
				f.waitForTree(expected)
			})
		}
	}
}

func TestOnlyAReadOfTheBackupCountsAsAReadOfThePut(t *testing.T) {
	for name, isRead := range map[string]bool{"read": true, "open": false} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor, expected := f.startProcess(0), tree{"doc": "edit"}
			f.importObject("doc", "base")
			editor.requireContent("doc", "base")
			f.importObject("doc", "object")
			require.NoError(t, editor.Rename("doc", "backup"))
			if isRead {
				editor.requireContent("backup", "object")
			} else {
				require.NoError(t, editor.openFile("backup", os.O_RDONLY).Close())
				expected["doc.conflict"] = "object"
			}
			require.NoError(t, errors.Join(editor.WriteFile("doc", []byte("edit")), editor.Unlink("backup")))
			f.waitForTree(expected)
		})
	}
}

func TestRestoreFromBackupByAnotherProcessReplacesAVisiblePut(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	f.hosts[0].runScript("mv doc backup")
	f.runTool("sync", f.directory)
	f.importObject("doc", "object")
	f.hosts[0].runScript("cp backup doc")
	f.waitForTree(tree{"doc": "base", "backup": "base"})
}

func TestStaleReaderThatOverwritesUnexportedLinkKeepsThePut(t *testing.T) {
	f := startSmallCluster(t)
	editor := f.startProcess(0)
	f.holdExports("link")
	f.importObject("doc", "base")
	editor.requireContent("doc", "base")
	f.importObject("doc", "object")
	require.NoError(t, os.Link(f.hosts[0].directory+"/doc", f.hosts[0].directory+"/link"))
	require.NoError(t, editor.WriteFile("link", []byte("edit")))
	require.Equal(t, "edit\nedit\nobject", f.hosts[0].runScript("grep -h . * | sort"))
}

// The PUT is imported after the kernel's lookup of the source, while the rename checks the bucket for a delete.
func TestStaleReaderWhoseRenameOverlapsTheImportKeepsThePutOnce(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	editor := f.startProcess(0)
	f.importObject("doc", "base")
	editor.requireContent("doc", "base")
	f.waitForMeasuredFeed()
	isChecking, isImported, renameErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var isDelayed atomic.Bool
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isRequestTo(request, http.MethodHead, "doc") && !isDelayed.Swap(true) {
			close(isChecking)
			<-isImported
		}
		proxy.store.ServeHTTP(writer, request)
	})
	finishImport := sync.OnceFunc(func() { close(isImported) })
	defer finishImport()
	go func() { renameErrors <- editor.Rename("doc", "backup") }()
	<-isChecking
	f.putObject("doc", "object")
	f.runTool("sync", f.directory+"/doc")
	finishImport()
	require.NoError(t, <-renameErrors)
	editor.writeFile("doc", "edit")
	require.NoError(t, editor.Unlink("backup"))
	require.NoError(t, f.syncAndCompare(tree{"doc": "edit", "doc.conflict": "object"}))
}
