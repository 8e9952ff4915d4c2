package contract

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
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

func TestPutDuringTemporaryFileSurvivesDirectoryRenames(t *testing.T) {
	for name, script := range map[string]string{
		"rename of the object's directory": "mv d old; mkdir d; mv new/doc d/doc; rm -r old new",
		"rename of the emptied directory":  "rm d/doc; mv d old; mkdir d; mv new/doc d/doc; rm -r old new",
		"rename of the file's directory":   "rm -r d; mv new d",
		"rename of both directories":       "mv d old; mv new d; rm -r old",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("mkdir new; printf file > new/doc")
			f.ImportObject("d/doc", "object")
			f.Hosts[0].RunScript(script)
			f.WaitForTree(e2e.Tree{"d/doc": "file", "d/doc.conflict": "object"})
		})
	}
}

func TestNewerTreeReplacesObjectsWithoutConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("d/doc", "object")
	waitForOrderedWrite(f, "d/doc") // Two shards order only writes that are a margin apart.
	f.Hosts[0].RunScript("mkdir new; printf file > new/doc; mv d old; mv new d; rm -r old")
	f.WaitForTree(e2e.Tree{"d/doc": "file"})
}

func TestNewFilesThatAreRenamedDuringPauseOfTheirHostKeepTheirContent(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Stores: 1})
	const fileCount = 48
	f.Hosts[1].RunScript(fmt.Sprintf("mkdir -p {0..%d}/out", fileCount-1))
	var files []*fileagent.File
	for index := range fileCount {
		files = append(files, f.Hosts[0].StartWrite(fmt.Sprint(index, "/scan"), os.O_WRONLY|os.O_CREATE, "content"))
	}
	expected, waitForExpiry := e2e.Tree{}, f.WatchLease()
	f.Cluster.Hosts[0].Pause()
	defer f.Cluster.Hosts[0].Resume()
	pinTimer := time.NewTimer(chunkref.PinInterval) // The mount then locates its files as soon as it resumes.
	for index := range fileCount {
		source, target := fmt.Sprint(index, "/scan"), fmt.Sprint(index, "/out/document")
		if err := f.Hosts[1].Rename(source, target); err != nil {
			require.ErrorIs(t, err, syscall.ENOENT, "only the expiry of the lease can prevent the rename")
			target, expected[fmt.Sprint(index, "/out/")] = source, ""
		}
		expected[target] = "content"
	}
	waitForExpiry()
	<-pinTimer.C
	f.Cluster.Hosts[0].Resume()
	f.Hosts[0].RunScript("touch probe; rm probe")
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	f.WaitForTree(expected)
}

func TestFailedWaitForLockOfFileThatLeftThePrefixHoldsNothing(t *testing.T) {
	for name, variant := range map[string]struct {
		moved    string
		isShared bool
	}{"shared": {"west/a/b/claim", true}, "exclusive": {"west/a/b/claim", false}, "directory": {"west/a", false}} {
		t.Run(name, func(t *testing.T) { checkWaitDuringMoveOutOfPrefix(t, variant.moved, variant.isShared) })
	}
}

func checkWaitDuringMoveOutOfPrefix(t *testing.T, moved string, isShared bool) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -p archive west/{0..79} west/a/b; touch west/a/b/claim")
	west := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	for index := range 80 { // The host then renews its locks on every shard.
		require.NoError(t, west.OpenFile(fmt.Sprint(index, "/lock"), os.O_RDWR|os.O_CREATE).Lock(e2e.ExclusiveFlock))
	}
	holder, waiter := f.Hosts[0].OpenFile("west/a/b/claim", os.O_RDONLY), west.OpenFile("a/b/claim", os.O_RDONLY)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	result := make(chan error, 1)
	go func() { result <- waiter.Lock(fileagent.Lock{Kind: fileagent.Flock, IsShared: isShared}) }()
	f.WaitForLockWaiters(1)
	require.NoError(t, f.Hosts[0].Rename(moved, "archive/moved"))
	require.NoError(t, holder.Unlock(e2e.ExclusiveFlock))
	require.ErrorIs(t, <-result, syscall.EACCES)
	f.WaitUntil(func() error { return holder.Lock(e2e.NonBlockingFlock) })
}
