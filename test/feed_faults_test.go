package test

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
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// startMinimalCluster gives a test one gateway, one store node and one host, whose requests it can count.
func startMinimalCluster(t *testing.T, gatewayArguments ...string) *fixture {
	return startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append(gatewayArguments, longLease...)})
}

func (f *fixture) getStoreStatistics() control.Statistics {
	f.t.Helper()
	statistics, err := f.cluster.StoreAdmin().GetStatistics(f.t.Context())
	require.NoError(f.t, err)
	return statistics
}

// startRequestCounter returns a function that counts the first gateway's later requests of operation.
func (f *fixture) startRequestCounter(operation string) func() int {
	getTotal := func() int { return int(f.getStoreStatistics().Requests[f.cluster.Gateways[0].AccessKey][operation]) }
	initialCount := getTotal()
	return func() int { return getTotal() - initialCount }
}

func (f *fixture) waitForQueuedEvents(expectedCount int64) {
	f.t.Helper()
	f.waitUntil(func() error {
		if eventCount := f.getStoreStatistics().QueuedEvents; eventCount != expectedCount {
			return fmt.Errorf("the queue has %d events, expected %d", eventCount, expectedCount)
		}
		return nil
	})
}

// getPeriodicHeadLimit bounds the HEAD requests that a gateway's timers have sent since startTime.
func getPeriodicHeadLimit(startTime time.Time) int { return 5 + int(time.Since(startTime).Seconds()) }

func TestListingHealsALostEventWithoutTheScan(t *testing.T) {
	const directoryCount = 200
	f := startMinimalCluster(t, "--scan-rate=1")
	for index := range directoryCount {
		require.NoError(t, f.hosts[0].Mkdir(fmt.Sprint(index)))
		f.putObject(fmt.Sprint(index, "/emptied/nested/file"), "old")
	}
	f.waitForQueuedEvents(0)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range directoryCount {
		f.putObject(fmt.Sprint(index, []string{"/file", "/directory/file"}[index%2]), "new")
		f.deleteObject(fmt.Sprint(index, "/emptied/nested/file"))
	}
	f.setStoreFaults(control.Faults{})
	f.waitUntil(func() (failure error) {
		for index := range directoryCount {
			entries, err := f.hosts[0].ReadDirectory(fmt.Sprint(index))
			if require.NoError(t, err); len(entries) != 1 || entries[0].Name == "emptied" {
				failure = fmt.Errorf("directory %d has the entries %v, expected only the new one", index, entries)
			}
		}
		return failure
	})
}

func TestListingHealsLostEventsInEveryRangeOfALargeDirectory(t *testing.T) {
	const keyCount, basePageLength = 17_000, 1001
	f := startMinimalCluster(t, "--scan-rate=1")
	require.NoError(t, f.hosts[0].Mkdir("intake"))
	expected := map[string]bool{}
	compareListing := func() error {
		entries, err := f.hosts[0].ReadDirectory("intake")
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
		uploads.Go(func() error { f.putObject("intake/"+name, "old"); return nil })
	}
	require.NoError(t, uploads.Wait())
	f.waitForQueuedEvents(0)
	f.waitUntil(compareListing)

	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range keyCount {
		if name := fmt.Sprintf("%05d", index); (index+1)%basePageLength <= 1 || index == keyCount-1 {
			f.deleteObject("intake/" + name)
			f.putObject("intake/"+name+"-new", "new")
			delete(expected, name)
			expected[name+"-new"] = true
		}
	}
	f.setStoreFaults(control.Faults{})
	f.waitUntil(compareListing)
}

func TestLateEventsOfOwnExportsCostNoRequest(t *testing.T) {
	f := startMinimalCluster(t, "--export-delay=0")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for index := range 100 {
		f.hosts[0].writeFile("document", fmt.Sprint(index))
		f.waitForObject("document", fmt.Sprint(index))
	}
	startTime, countHeads := time.Now(), f.startRequestCounter("HeadObject")
	f.setStoreFaults(control.Faults{})
	f.waitForQueuedEvents(0)
	require.LessOrEqual(t, countHeads(), getPeriodicHeadLimit(startTime))
}

func TestReadsShareOneCheckWhileTheFeedIsStale(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("document", "old")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context())) // its feed is stale until a canary arrives
	f.hosts[0].requireContent("document", "old")
	require.Regexp(t, `"import_lag_seconds":\s*null`, f.runTool("status"))

	startTime, countHeads := time.Now(), f.startRequestCounter("HeadObject")
	for range 200 {
		require.NoError(t, f.hosts[0].openFile("document", os.O_RDONLY).Close())
	}
	require.LessOrEqual(t, countHeads(), getPeriodicHeadLimit(startTime))
	f.importObject("document", "without an event")
}

func TestFailingKeyKeepsOnlyItsOwnEventAndAddsNoFeedLag(t *testing.T) {
	f := startMinimalCluster(t)
	rules := []control.Rule{{Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "failing"}}
	f.setStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{Stalled: true}})
	for _, key := range []string{"a", "b", "failing-1", "c", "d", "failing-2", "e", "f"} {
		f.putObject(key, key)
	}
	putTime := time.Now()
	f.setStoreFaults(control.Faults{Rules: rules})
	f.waitForQueuedEvents(2)
	f.waitUntil(func() error {
		var report struct {
			FeedLagSeconds *float64 `json:"feed_lag_seconds"`
			StuckCount     int      `json:"stuck_count"`
		}
		require.NoError(t, json.Unmarshal([]byte(f.runTool("status")), &report))
		require.NotNil(t, report.FeedLagSeconds)
		require.Less(t, *report.FeedLagSeconds, 30.0)
		// An event returns every 10 s, so this covers a delivery at an age of more than 30 s.
		if report.StuckCount != 2 || time.Since(putTime) < 45*time.Second {
			return fmt.Errorf("%d keys are stuck, expected 2", report.StuckCount)
		}
		return nil
	})
	f.setStoreFaults(control.Faults{})
	f.waitForQueuedEvents(0)
	f.hosts[0].requireContent("failing-1", "failing-1")
}
