package sync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The cut link keeps the rename between its two shards while the export to the old key ends.
func TestExportThatEndsDuringARenameBetweenShardsKeepsTheOldKey(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	directories := f.CreateLedDirectories()
	oldKey, newKey := directories[0]+"/doc", directories[1]+"/doc"
	holdWrites := func(keyPrefix string) {
		f.ApplyToGateways(control.Rule{
			Action: control.Hold, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + keyPrefix,
		})
	}
	f.RunTool("sync", f.Directory)
	holdWrites("")
	f.Hosts[0].MustWriteFile(oldKey, "file")
	f.WaitForHeldRequests(true)

	restoreLink := f.CutLink()
	renameResult := make(chan error, 1)
	go func() { renameResult <- f.Hosts[0].Rename(oldKey, newKey) }()
	time.Sleep(500 * time.Millisecond) // A later rename finds the export finished, which must also keep the old key.
	holdWrites(newKey)
	f.WaitForObject(oldKey, "file")
	restoreLink()
	require.NoError(t, <-renameResult)

	// The export and the delete of another file take longer than a delete of the old key would.
	otherKey := directories[0] + "/other"
	f.Hosts[0].MustWriteFile(otherKey, "file")
	f.WaitForObject(otherKey, "file")
	require.NoError(t, f.Hosts[0].Unlink(otherKey))
	expected := e2e.Tree{oldKey: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""}
	f.WaitUntil(func() error { return f.CompareBucket(expected) })
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{newKey: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""})
}
