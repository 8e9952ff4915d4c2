package sync

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
)

// getPeriodicHeadLimit bounds the HEAD requests that a gateway's timers have sent since startTime.
func getPeriodicHeadLimit(startTime time.Time) int { return 5 + int(time.Since(startTime).Seconds()) }

func TestListingHealsALostEventWithoutTheScan(t *testing.T) {
	const directoryCount = 200
	f := e2e.StartMinimalCluster(t, "--scan-rate=1")
	for index := range directoryCount {
		require.NoError(t, f.Hosts[0].Mkdir(fmt.Sprint(index)))
		f.PutObject(fmt.Sprint(index, "/emptied/nested/file"), "old")
	}
	f.WaitForQueuedEvents(0)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range directoryCount {
		f.PutObject(fmt.Sprint(index, []string{"/file", "/directory/file"}[index%2]), "new")
		f.DeleteObject(fmt.Sprint(index, "/emptied/nested/file"))
	}
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() (failure error) {
		for index := range directoryCount {
			entries, err := f.Hosts[0].ReadDirectory(fmt.Sprint(index))
			if require.NoError(t, err); len(entries) != 1 || entries[0].Name == "emptied" {
				failure = fmt.Errorf("directory %d has the entries %v, expected only the new one", index, entries)
			}
		}
		return failure
	})
}

func TestListingHealsLostEventsInEveryRangeOfALargeDirectory(t *testing.T) {
	const keyCount, basePageLength = 17_000, 1001
	f := e2e.StartMinimalCluster(t, "--scan-rate=1")
	require.NoError(t, f.Hosts[0].Mkdir("intake"))
	expected := map[string]bool{}
	compareListing := func() error {
		entries, err := f.Hosts[0].ReadDirectory("intake")
		listed := map[string]bool{}
		for _, entry := range entries {
			listed[entry.Name] = true
		}
		if err == nil && !maps.Equal(expected, listed) {
			return fmt.Errorf("the %d listed names differ from the %d expected ones", len(listed), len(expected))
		}
		return err
	}
	var uploads errgroup.Group
	uploads.SetLimit(128)
	for index := range keyCount {
		name := fmt.Sprintf("%05d", index)
		expected[name] = true
		uploads.Go(func() error { f.PutObject("intake/"+name, "old"); return nil })
	}
	require.NoError(t, uploads.Wait())
	f.WaitForQueuedEvents(0)
	f.WaitUntil(compareListing)

	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range keyCount {
		if name := fmt.Sprintf("%05d", index); (index+1)%basePageLength <= 1 || index == keyCount-1 {
			f.DeleteObject("intake/" + name)
			f.PutObject("intake/"+name+"-new", "new")
			delete(expected, name)
			expected[name+"-new"] = true
		}
	}
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(compareListing)
}

func TestLateEventsOfOwnExportsCostNoRequest(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=0")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for index := range 100 {
		f.Hosts[0].MustWriteFile("document", fmt.Sprint(index))
		f.WaitForObject("document", fmt.Sprint(index))
	}
	startTime, countHeads := time.Now(), f.StartRequestCounter("HeadObject")
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	require.LessOrEqual(t, countHeads(), getPeriodicHeadLimit(startTime))
}

func TestReadsShareOneCheckWhileTheFeedIsStale(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("document", "old")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context())) // its feed is stale until a canary arrives
	f.Hosts[0].RequireContent("document", "old")
	require.Regexp(t, `"import_lag_seconds":\s*null`, f.RunTool("status"))

	startTime, countHeads := time.Now(), f.StartRequestCounter("HeadObject")
	for range 200 {
		require.NoError(t, f.Hosts[0].OpenFile("document", os.O_RDONLY).Close())
	}
	require.LessOrEqual(t, countHeads(), getPeriodicHeadLimit(startTime))
	f.ImportObject("document", "without an event")
}

func TestFailingKeyKeepsOnlyItsOwnEventAndAddsNoFeedLag(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	rules := []control.Rule{
		{Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "failing"},
	}
	f.SetStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{Stalled: true}})
	for _, key := range []string{"a", "b", "failing-1", "c", "d", "failing-2", "e", "f"} {
		f.PutObject(key, key)
	}
	putTime := time.Now()
	f.SetStoreFaults(control.Faults{Rules: rules})
	f.WaitForQueuedEvents(2)
	f.WaitUntil(func() error {
		var report struct {
			FeedLagSeconds *float64 `json:"feed_lag_seconds"`
			StuckCount     int      `json:"stuck_count"`
		}
		require.NoError(t, json.Unmarshal([]byte(f.RunTool("status")), &report))
		require.NotNil(t, report.FeedLagSeconds)
		require.Less(t, *report.FeedLagSeconds, 30.0)
		// An event returns every 10 s, so this covers a delivery at an age of more than 30 s.
		if report.StuckCount != 2 || time.Since(putTime) < 45*time.Second {
			return fmt.Errorf("%d keys are stuck, expected 2", report.StuckCount)
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.Hosts[0].RequireContent("failing-1", "failing-1")
}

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

// blockImportsOfScans leaves each HEAD of busy/scan* unanswered. With control.Hold the store would also keep those that
// have timed out, and so run out of CPU and descriptors.
func blockImportsOfScans(f *e2e.Fixture) {
	f.ApplyToGateways(control.Rule{
		Action: control.Blackhole, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "busy/scan",
	})
}

func TestImportBacklogOfOneDirectoryDelaysNoOther(t *testing.T) {
	const backlogCount, otherCount = 6000, 10
	// Each event then needs a HEAD, as that of an overwrite does.
	arguments := []string{"--eager-import-rate=1000000"}
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	f.Hosts[0].RunScript("mkdir busy other")
	f.ImportObject("busy/first", "scan")
	f.ImportObject("other/first", "scan")
	blockImportsOfScans(f)
	err := bench.RunParallel(t.Context(), "uploading", 32, backlogCount, func(_, index int) error {
		_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("busy/scan", index), []byte("scan"))
		return err
	})
	require.NoError(t, err)
	for index := range otherCount {
		f.ImportObject(fmt.Sprint("other/", index), "other")
	}
	require.NotContains(t, f.Cluster.Gateways[0].ReadLogTail(1000), "stale=true")
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() error {
		entries, err := f.Hosts[0].ReadDirectory("busy")
		if err == nil && len(entries) != backlogCount+1 {
			err = fmt.Errorf("the directory has %d entries, expected %d", len(entries), backlogCount+1)
		}
		return err
	})
}

func TestOnlyTheDirectoryWithAnImportBacklogChecksTheBucket(t *testing.T) {
	const backlogCount, otherCount = 2000, 200
	arguments := []string{"--eager-import-rate=1000000", "--shards=1", "--check-rate=1"}
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	f.Hosts[0].RunScript(fmt.Sprintf("mkdir busy other; for i in {1..%d}; do echo > other/$i; done", otherCount))
	f.ImportObject("busy/doc", "old")
	f.RunTool("sync", f.Directory)
	blockImportsOfScans(f)
	err := bench.RunParallel(t.Context(), "uploading", 32, backlogCount, func(_, index int) error {
		_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("busy/scan", index), []byte("scan"))
		return err
	})
	require.NoError(t, err)
	time.Sleep(2 * time.Second) // The directory refuses events once an import has waited for 1 s.
	f.PutObject("busy/doc", "new")
	// No earlier read may schedule a check for lost events. The lag is sampled when an event returns, every 10 s.
	time.Sleep(45 * time.Second)
	f.Hosts[0].RunScript("test $(cat busy/doc) = new")
	countHeads := f.StartRequestCounter("HeadObject")
	f.Hosts[0].RunScript(fmt.Sprintf("for i in {1..%d}; do test -f other/$i; done", otherCount))
	require.Less(t, countHeads(), otherCount/2)
}
