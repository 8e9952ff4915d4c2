package sync

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
)

// changeObjectsUnderFeedFault returns the state of the bucket after an overwrite, a delete and two new keys.
func changeObjectsUnderFeedFault(f *e2e.Fixture, feed control.FeedFaults) e2e.Tree {
	f.PutObject("changed", "old")
	f.PutObject("deleted", "old")
	f.WaitForTree(e2e.Tree{"changed": "old", "deleted": "old"})
	f.SetStoreFaults(control.Faults{Feed: feed})
	expected := e2e.Tree{"changed": "new", "added": "new", "directory/added": "new"}
	for key, body := range expected {
		f.PutObject(key, body)
	}
	f.DeleteObject("deleted")
	return expected
}

func TestScanRepairsLostEvents(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	expected := changeObjectsUnderFeedFault(f, control.FeedFaults{LossRate: 1})
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(expected)
}

func TestStalledFeedNeverCausesReadsOlderThanTheLimit(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	expected := changeObjectsUnderFeedFault(f, control.FeedFaults{Stalled: true})
	changeTime := time.Now()
	f.WaitUntil(func() error {
		age := time.Since(changeTime)
		err := f.CompareMounts(expected)
		if age > check.ConvergenceLimit {
			require.NoError(t, err, "a mount served data that was replaced %s earlier", age)
		}
		return err
	})
	waitForStallReport(f, true)
	expected["changed"] = "newest"
	f.PutObject("changed", "newest")
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(expected)
	waitForStallReport(f, false)
}

func waitForStallReport(f *e2e.Fixture, isExpected bool) {
	f.WaitUntil(func() error {
		if report := f.RunTool("status"); strings.Contains(report, "feed is stalled") != isExpected {
			return fmt.Errorf("status reports %s", report)
		}
		return nil
	})
}
