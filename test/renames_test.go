package test

import (
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) putClaimTree(directory string, fileCount int) tree {
	files := buildClaimTree(directory, fileCount)
	for key, body := range files {
		f.putObject(key, body)
	}
	f.waitForTree(files)
	return files
}

func buildClaimTree(directory string, fileCount int) tree {
	files := tree{}
	for index := range fileCount {
		files[fmt.Sprintf("%s/claim-%d/document-%d", directory, index/10, index)] = fmt.Sprint("body ", index)
	}
	return files
}

func TestDirectoryRenameIsAtomicAndTheBucketFollows(t *testing.T) {
	f := useSharedCluster(t)
	f.putClaimTree("old", 50)
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	_, err := f.hosts[1].Stat("old/claim-0/document-0")
	require.ErrorIs(t, err, fs.ErrNotExist)
	expected := buildClaimTree("new", 50)
	require.NoError(t, f.compareMounts(expected))
	f.waitForTree(expected)
}

func TestPutUnderOldPrefixAfterRenameStaysThere(t *testing.T) {
	f := useSharedCluster(t)
	f.putClaimTree("old", 50)
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	expected := buildClaimTree("new", 50)
	for _, key := range []string{"old/claim-4/document-49", "old/claim-0/added"} {
		f.putObject(key, "after the rename")
		expected[key] = "after the rename"
	}
	f.waitForTree(expected)
}

func TestRenameBackDuringMoveRestoresTheOriginalKeys(t *testing.T) {
	f := useSharedCluster(t)
	original := f.putClaimTree("old", 500)
	release := f.holdExports("new/claim-25/")
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	f.waitForHeldRequests(true)
	require.NoError(t, f.hosts[1].Rename("new", "old"))
	release()
	f.waitForTree(original)
}

func TestNameSwapReachesBothSides(t *testing.T) {
	f := useSharedCluster(t)
	files := tree{"a": "A", "b": "B", "c/common": "C", "c/only-c": "C", "d/common": "D", "d/only-d": "D"}
	for key, body := range files {
		f.putObject(key, body)
	}
	f.waitForTree(files)
	f.hosts[0].runScript("mv a t; mv b a; mv t b; mv c t; mv d c; mv t d")
	f.waitForTree(tree{"a": "B", "b": "A", "d/common": "C", "d/only-c": "C", "c/common": "D", "c/only-d": "D"})
}

func TestUnlinkDuringStalledExportLeavesKeyAbsent(t *testing.T) {
	f := useSharedCluster(t)
	release := f.holdExports("scan")
	f.hosts[0].writeFile("scan.pdf", "file")
	f.waitForHeldRequests(true)
	require.NoError(t, f.hosts[0].Unlink("scan.pdf"))
	release()
	f.waitUntil(func() error {
		if len(f.readAllVersions()["scan.pdf"]) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
	f.waitForTree(tree{})
}
