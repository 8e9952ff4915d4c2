package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
)

// changeObjectsUnderFeedFault returns the state of the bucket after an overwrite, a delete and two new keys.
func (f *fixture) changeObjectsUnderFeedFault(feed control.FeedFaults) tree {
	f.putObject("changed", "old")
	f.putObject("deleted", "old")
	f.waitForTree(tree{"changed": "old", "deleted": "old"})
	f.setStoreFaults(control.Faults{Feed: feed})
	expected := tree{"changed": "new", "added": "new", "directory/added": "new"}
	for key, body := range expected {
		f.putObject(key, body)
	}
	f.deleteObject("deleted")
	return expected
}

func TestScanRepairsLostEvents(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	expected := f.changeObjectsUnderFeedFault(control.FeedFaults{LossRate: 1})
	f.setStoreFaults(control.Faults{})
	f.waitForTree(expected)
}

func TestStalledFeedNeverCausesReadsOlderThanTheLimit(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	expected := f.changeObjectsUnderFeedFault(control.FeedFaults{Stalled: true})
	changeTime := time.Now()
	f.waitUntil(func() error {
		age := time.Since(changeTime)
		err := f.compareMounts(expected)
		if age > check.ConvergenceLimit {
			require.NoError(t, err, "a mount served data that was replaced %s earlier", age)
		}
		return err
	})
	f.waitForStallReport(true)
	expected["changed"] = "newest"
	f.putObject("changed", "newest")
	f.setStoreFaults(control.Faults{})
	f.waitForTree(expected)
	f.waitForStallReport(false)
}

func (f *fixture) waitForStallReport(isExpected bool) {
	f.waitUntil(func() error {
		if report := f.runTool("status"); strings.Contains(report, "feed is stalled") != isExpected {
			return fmt.Errorf("status reports %s", report)
		}
		return nil
	})
}
