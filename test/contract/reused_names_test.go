package contract

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRewriteOfImportedFileBeginsAtItsOpen(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	writer, expected := f.Hosts[0], e2e.Tree{}
	for index, directory := range []string{"", "a/", "b/", "c/"} { // Some are on another shard than the targets.
		raced, replaced := fmt.Sprint("raced", index), fmt.Sprint("replaced", index)
		f.ImportObject(directory+raced+".tmp", "template")
		f.ImportObject(directory+replaced+".tmp", "template")
		f.ImportObject(replaced, "object")
		file := writer.StartWrite(directory+raced+".tmp", os.O_WRONLY|os.O_TRUNC, "file")
		f.ImportObject(raced, "object")
		require.NoError(t, errors.Join(file.Close(), writer.Rename(directory+raced+".tmp", raced)))
		waitForOrderedWrite(f, replaced) // Two shards order only writes that are a margin apart.
		writer.MustWriteFile(directory+replaced+".tmp", "file")
		require.NoError(t, writer.Rename(directory+replaced+".tmp", replaced))
		expected[directory], expected[raced], expected[raced+".conflict"], expected[replaced] = "", "object", "file", "file"
	}
	f.WaitForTree(expected)
}

func TestOpenWithoutReadLeavesReaderStale(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	editor := f.StartProcess(0)
	f.ImportObject("doc", "base")
	editor.RequireContent("doc", "base")
	f.ImportObject("doc", "object")
	f.Hosts[0].RequireContent("doc", "object") // fills the page cache
	require.NoError(t, editor.OpenFile("doc", os.O_RDONLY).Close())
	editor.MustWriteFile("doc", "edited text")
	f.WaitForTree(e2e.Tree{"doc": "edited text", "doc.conflict": "object"})
}

func TestPutDuringTemporaryFileSurvivesRemovalOfItsDirectory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("tmp", "file")
	f.ImportObject("d/e/doc", "object")
	f.ImportObject("d/e/rewritten", "object")
	f.Hosts[0].RunScript(
		"for round in 1 2; do rm -r d; mkdir -p d/e; done; mv tmp d/e/doc; printf file > d/e/tmp; mv d/e/tmp d/e/rewritten")
	f.WaitForTree(e2e.Tree{"d/e/doc": "file", "d/e/doc.conflict": "object", "d/e/rewritten": "file"})
}
