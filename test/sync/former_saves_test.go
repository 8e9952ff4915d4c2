package sync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestNewClusterRetainsTheSavesOfTheFormerOneThatPutsReplace(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 old")
	for _, name := range []string{"handled", "listed", "opened", "later", "stated", "old/moved"} {
		f.Hosts[0].MustWriteFile(name, "file")
		f.WaitForObject(name, "file")
	}
	f.PutObject("handled", "object")
	f.WaitForRetainedCopies(e2e.RetainedCopies{"handled": {"file"}})
	f.RunTool("drain")
	f.Cluster.Gateways[0].Kill()
	f.PutObject("listed", "object")
	f.PutObject("opened", "object")
	f.PutObject("old/moved", "object")
	f.PutObjectWithUserMetadata("stated", "object", map[string]string{"mode": "33188", "uid": "0", "gid": "0"})
	f.PutObject("unrelated", "first")
	f.PutObject("unrelated", "object")
	f.Cluster = f.StartSuccessorCluster()
	f.Hosts[0].RunScript("mv old new")
	f.WaitForObject("new/moved", "object")
	f.Hosts[0].RequireContent("opened", "object")
	f.Hosts[0].RequireContent("later", "file")
	f.PutObject("later", "object")
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.CompareMounts(e2e.Tree{
		"handled": "object", "listed": "object", "opened": "object", "later": "object", "stated": "object",
		"unrelated": "object", "new/moved": "object",
	}))
	f.RunTool("drain")
	f.RequireRetainedCopies(e2e.RetainedCopies{
		"handled": {"file"}, "listed": {"file"}, "opened": {"file"}, "later": {"file"}, "stated": {"file"},
		"old/moved": {"file"},
	})
	f.Hosts[0].RunScript("test ! -e old")
	keys, err := f.ListRetainedKeys()
	require.NoError(t, err)
	retained := *f
	retained.Bucket = f.OpenRetainedBucket()
	require.Equal(t, "0100600", retained.HeadObject(keys["old/moved"][0]).Metadata["file-permissions"])
}
