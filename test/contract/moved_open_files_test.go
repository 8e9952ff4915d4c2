package contract

import (
	"fmt"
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
