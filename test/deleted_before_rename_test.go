package test

import (
	"fmt"
	"maps"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestRenameDoesNotRestoreDeletedObject(t *testing.T) {
	f := startMinimalCluster(t)
	for _, key := range []string{"case/sub/erased", "case/sub/kept", "single"} {
		f.importObject(key, key)
	}
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.deleteObject("case/sub/erased")
	f.deleteObject("single")
	require.NoError(t, f.hosts[0].Rename("case", "moved"))
	require.ErrorIs(t, f.hosts[0].Rename("single", "renamed"), syscall.ENOENT)
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"moved/sub/kept": "case/sub/kept"})
}

// deferChecksOfMoves stalls the feed and the scan, and keeps a move from reading the keys below keyPrefix.
func (f *fixture) deferChecksOfMoves(keyPrefix string) {
	f.waitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	f.setStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.bucket.Prefix}, // the scan
			{Action: control.Throttle, Operations: []string{"HeadObject", "CopyObject"}, KeyPrefix: f.bucket.Prefix + keyPrefix}},
		Feed: control.FeedFaults{Stalled: true},
	})
}

func TestRenameOfLargeDirectoryDoesNotRestoreDeletedObject(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("case/sub/erased", "erased")
	f.importObject("case/sub/kept", "kept")
	f.importObject("case/sub/batch/manifest", "manifest")
	f.importObject("case/sub/withdrawn", "withdrawn")
	expected := tree{"renamed.conflict": "withdrawn", "moved/sub/erased.conflict": "erased", "moved/sub/kept": "kept", "moved/sub/batch.1/manifest": "manifest"}
	for index := range 1001 { // more than one page
		f.putObject(fmt.Sprint("case/other", index), "")
		expected[fmt.Sprint("moved/other", index)] = ""
	}
	f.runTool("sync", f.directory)
	f.deferChecksOfMoves("case/sub/")
	f.deleteObject("case/sub/erased")
	f.deleteObject("case/sub/withdrawn")
	require.NoError(t, f.hosts[0].Rename("case/sub/batch", "case/sub/batch.1"))
	f.deleteObject("case/sub/batch/manifest") // The file has left this key.
	require.NoError(t, f.hosts[0].Rename("case", "interim"))
	f.deleteObject("case/sub/kept") // The file has left this key.
	require.NoError(t, f.hosts[0].Rename("interim", "moved"))
	require.NoError(t, f.hosts[0].Rename("moved/sub/withdrawn", "renamed"))
	f.hosts[0].runScript("cd moved/sub; ln erased erased-link; ln erased-link second-link; ln kept kept-link")
	maps.Copy(expected, tree{"moved/sub/erased-link.conflict": "erased", "moved/sub/second-link.conflict": "erased", "moved/sub/kept-link": "kept"})
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	f.waitForTree(expected)
}

func TestRenameWhoseCheckTimesOutDoesNotRestoreDeletedObject(t *testing.T) {
	f := startMinimalCluster(t)
	for _, key := range []string{"case/sub/erased", "case/sub/kept", "case-erased", "case-kept"} {
		f.importObject(key, key)
	}
	f.runTool("sync", f.directory)
	f.waitForMeasuredFeed() // Until then, lookups send the requests that the store holds.
	f.setStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.bucket.Prefix}, // the scan
			{Action: control.Hold, Operations: []string{"HeadObject", "ListObjectsV2"}, KeyPrefix: f.bucket.Prefix + "case"}},
		Feed: control.FeedFaults{Stalled: true},
	})
	f.deleteObject("case/sub/erased")
	f.deleteObject("case-erased")
	for _, suffix := range []string{"", "-erased", "-kept"} {
		require.NoError(t, f.hosts[0].Rename("case"+suffix, "moved"+suffix))
	}
	f.deleteObject("case/sub/kept") // The file has left this key.
	f.deleteObject("case-kept")
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{
		"moved/sub/erased.conflict": "case/sub/erased", "moved/sub/kept": "case/sub/kept", "moved-erased.conflict": "case-erased", "moved-kept": "case-kept",
	})
}
