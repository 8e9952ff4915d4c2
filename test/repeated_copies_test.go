package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutThatTwoStaleReadersReplaceHasOneConflictCopy(t *testing.T) {
	for name, removesCopy := range map[string]bool{"copy stays": false, "copy is removed": true} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("other", "other")
			f.importObject("doc", "old")
			first, second := f.startProcess(0), f.startProcess(1)
			first.requireContent("doc", "old")
			second.requireContent("doc", "old")
			f.importObject("doc", "object")
			f.hosts[0].runScript("rm doc")
			first.writeFile("doc", "first")
			f.waitForTree(tree{"other": "other", "doc": "first", "doc.conflict": "object"})
			f.deleteObject("doc")
			if removesCopy {
				f.hosts[0].runScript("rm doc.conflict-*")
			}
			f.runTool("sync", f.directory)
			second.writeFile("doc", "second")
			require.NoError(t, f.syncAndCompare(tree{"other": "other", "doc": "second", "doc.conflict": "object"}))
		})
	}
}

func TestReadThroughAHardLinkCountsForThePutOfItsFile(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "object")
	f.hosts[1].runScript("ln doc link")
	editor := f.startProcess(0)
	file := editor.openFile("link", os.O_RDWR)
	require.NoError(t, file.Lock(exclusiveFlock))
	requireHandleContent(t, file, "object")
	f.hosts[1].runScript("rm link")
	require.NoError(t, errors.Join(file.WriteAll([]byte("edited")), file.Close()))
	require.NoError(t, f.syncAndCompare(tree{"doc": "edited"}))
}
