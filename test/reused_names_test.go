package test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRewriteOfImportedFileBeginsAtItsOpen(t *testing.T) {
	f := useSharedCluster(t)
	writer, expected := f.hosts[0], tree{}
	for index, directory := range []string{"", "a/", "b/", "c/"} { // Some are on another shard than the targets.
		raced, replaced := fmt.Sprint("raced", index), fmt.Sprint("replaced", index)
		f.importObject(directory+raced+".tmp", "template")
		f.importObject(directory+replaced+".tmp", "template")
		f.importObject(replaced, "object")
		file := writer.startWrite(directory+raced+".tmp", os.O_WRONLY|os.O_TRUNC, "file")
		f.importObject(raced, "object")
		require.NoError(t, errors.Join(file.Close(), writer.Rename(directory+raced+".tmp", raced)))
		f.waitForOrderedWrite(replaced) // Two shards order only writes that are a margin apart.
		writer.writeFile(directory+replaced+".tmp", "file")
		require.NoError(t, writer.Rename(directory+replaced+".tmp", replaced))
		expected[directory], expected[raced], expected[raced+".conflict"], expected[replaced] = "", "object", "file", "file"
	}
	f.waitForTree(expected)
}

func TestOpenWithoutReadLeavesReaderStale(t *testing.T) {
	f := useSharedCluster(t)
	editor := f.startProcess(0)
	f.importObject("doc", "base")
	editor.requireContent("doc", "base")
	f.importObject("doc", "object")
	f.hosts[0].requireContent("doc", "object") // fills the page cache
	require.NoError(t, editor.openFile("doc", os.O_RDONLY).Close())
	editor.writeFile("doc", "edited text")
	f.waitForTree(tree{"doc": "edited text", "doc.conflict": "object"})
}

func TestPutDuringTemporaryFileSurvivesRemovalOfItsDirectory(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("tmp", "file")
	f.importObject("d/e/doc", "object")
	f.importObject("d/e/rewritten", "object")
	f.hosts[0].runScript("for round in 1 2; do rm -r d; mkdir -p d/e; done; mv tmp d/e/doc; printf file > d/e/tmp; mv d/e/tmp d/e/rewritten")
	f.waitForTree(tree{"d/e/doc": "file", "d/e/doc.conflict": "object", "d/e/rewritten": "file"})
}
