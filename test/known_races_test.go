package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugTemporaryFileLosesToEarlierPutWithLateEvent(t *testing.T) {
	f := startMinimalCluster(t)
	f.waitForMeasuredFeed() // until then a create lists its key
	f.importObject("doc", "base")
	f.setStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.bucket.Prefix}}, // the scan
		Feed:  control.FeedFaults{Stalled: true},
	})
	f.putObject("doc", "object")
	f.hosts[0].writeFile("doc.tmp", "file")
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	devclustertest.ExpectViolation(t, "K29", f.compareMounts(tree{"doc": "file"}))
}
