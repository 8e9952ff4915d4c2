package contract

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestNewKeyIgnoresPermissionsOfDeletedFileThatWasLocked(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("other", "keeps the directory")
	f.Hosts[0].RunScript("umask 0; printf old > doc")
	f.WaitForObject("doc", "old")
	file := f.Hosts[0].OpenFile("doc", os.O_RDONLY)
	require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Unlock(e2e.ExclusiveFlock)))
	f.DeleteObject("doc")
	f.WaitForAbsence(0, "doc")
	f.ImportObject("doc", "new")
	f.ImportObject("control", "new")
	f.Hosts[0].RunScript(`test "$(stat -c %a doc)" = "$(stat -c %a control)"`)
}

func TestNewFileWithReusedInodeIsVisibleBeforeItsFirstSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "old")
	require.NoError(t, f.Hosts[1].OpenFile("doc", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	f.DeleteObject("doc")
	f.WaitForAbsence(0, "doc")
	writer := f.Hosts[0].OpenFile("doc", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(writer.WriteRange(4, []byte("body")), writer.WriteRange(0, []byte("HEAD"))))
	e2e.RequireHandleContent(t, f.Hosts[0].OpenFile("doc", os.O_RDONLY), "HEADbody")
}

func TestOldDescriptorDoesNotReachPrivateObjectAtItsName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("umask 0; printf old > doc")
	f.WaitForObject("doc", "old")
	file := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	f.DeleteObject("doc")
	f.WaitForAbsence(0, "doc")
	f.PutObjectWithUserMetadata("doc", "secret", map[string]string{"file-permissions": "0100600"})
	f.WaitForTree(e2e.Tree{"doc": "secret"})
	require.NoError(t, file.Unlock(e2e.ExclusiveFlock))
	require.ErrorIs(t, file.Lock(e2e.ExclusiveFlock), syscall.EIO)
	e2e.RequireHandleContent(t, file, "old")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("XXX")), file.Close()))
	f.WaitForTree(e2e.Tree{"doc": "secret", "doc.conflict": "XXX"})
}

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
