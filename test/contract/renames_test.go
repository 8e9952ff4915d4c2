package contract

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func putClaimTree(f *e2e.Fixture, directory string, fileCount int) e2e.Tree {
	files := e2e.BuildClaimTree(directory, fileCount)
	for key, body := range files {
		f.PutObject(key, body)
	}
	f.WaitForTree(files)
	return files
}

func TestDirectoryRenameIsAtomicAndTheBucketFollows(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	putClaimTree(f, "old", 50)
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	_, err := f.Hosts[1].Stat("old/claim-0/document-0")
	require.ErrorIs(t, err, fs.ErrNotExist)
	expected := e2e.BuildClaimTree("new", 50)
	require.NoError(t, f.CompareMounts(expected))
	f.WaitForTree(expected)
}

func TestPutUnderOldPrefixAfterRenameStaysThere(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	putClaimTree(f, "old", 50)
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	expected := e2e.BuildClaimTree("new", 50)
	for _, key := range []string{"old/claim-4/document-49", "old/claim-0/added"} {
		f.PutObject(key, "after the rename")
		expected[key] = "after the rename"
	}
	f.WaitForTree(expected)
}

func TestRenameBackDuringMoveRestoresTheOriginalKeys(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	original := putClaimTree(f, "old", 500)
	release := f.HoldExports("new/claim-25/")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	f.WaitForHeldRequests(true)
	require.NoError(t, f.Hosts[1].Rename("new", "old"))
	release()
	f.WaitForTree(original)
}

func TestNameSwapReachesBothSides(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	files := e2e.Tree{"a": "A", "b": "B", "c/common": "C", "c/only-c": "C", "d/common": "D", "d/only-d": "D"}
	for key, body := range files {
		f.PutObject(key, body)
	}
	f.WaitForTree(files)
	f.Hosts[0].RunScript("mv a t; mv b a; mv t b; mv c t; mv d c; mv t d")
	f.WaitForTree(e2e.Tree{"a": "B", "b": "A", "d/common": "C", "d/only-c": "C", "c/common": "D", "c/only-d": "D"})
}

func TestUnlinkDuringStalledExportLeavesKeyAbsent(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	release := f.HoldExports("scan")
	f.Hosts[0].MustWriteFile("scan.pdf", "file")
	f.WaitForHeldRequests(true)
	require.NoError(t, f.Hosts[0].Unlink("scan.pdf"))
	release()
	f.WaitUntil(func() error {
		if len(f.ReadAllVersions()["scan.pdf"]) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
	f.WaitForTree(e2e.Tree{})
}
