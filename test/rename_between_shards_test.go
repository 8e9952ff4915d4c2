package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The cut link keeps the rename between its two shards while the export to the old key ends.
func TestExportThatEndsDuringARenameBetweenShardsKeepsTheOldKey(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Hosts: 1, Stores: 1, GatewayArgs: longLease})
	directories := f.createLedDirectories()
	oldKey, newKey := directories[0]+"/doc", directories[1]+"/doc"
	holdWrites := func(keyPrefix string) {
		f.applyToGateways(control.Rule{
			Action: control.Hold, Operations: writeOperations, KeyPrefix: f.bucket.Prefix + keyPrefix,
		})
	}
	f.runTool("sync", f.directory)
	holdWrites("")
	f.hosts[0].writeFile(oldKey, "file")
	f.waitForHeldRequests(true)

	restoreLink := f.cutLink()
	renameResult := make(chan error, 1)
	go func() { renameResult <- f.hosts[0].Rename(oldKey, newKey) }()
	time.Sleep(500 * time.Millisecond) // A later rename finds the export finished, which must also keep the old key.
	holdWrites(newKey)
	f.waitForObject(oldKey, "file")
	restoreLink()
	require.NoError(t, <-renameResult)

	// The export and the delete of another file take longer than a delete of the old key would.
	otherKey := directories[0] + "/other"
	f.hosts[0].writeFile(otherKey, "file")
	f.waitForObject(otherKey, "file")
	require.NoError(t, f.hosts[0].Unlink(otherKey))
	expected := tree{oldKey: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""}
	f.waitUntil(func() error { return f.compareBucket(expected) })
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{newKey: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""})
}
