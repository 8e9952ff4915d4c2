package sync

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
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
