package sync

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// startClusterWithQueuedCheck returns a cluster that has lost the event of the PUT of "new" to doc, which a host has
// looked up since.
func startClusterWithQueuedCheck(t *testing.T) *e2e.Fixture {
	f := startClusterWithoutScan(t)
	f.ImportObject("doc", "old")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("doc", "new")
	f.SetStoreFaults(control.Faults{})
	f.Hosts[0].RunScript("stat doc")
	return f
}

func TestGatewayChecksUsedNamesBeforeItStops(t *testing.T) {
	f := startClusterWithQueuedCheck(t)
	f.Cluster.Gateways[0].Stop()
	require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	f.WaitForMeasuredFeed()
	f.Hosts[0].RequireContent("doc", "new")
}

func TestCheckOfALostEventSurvivesTheCrashOfItsGateway(t *testing.T) {
	f := startClusterWithQueuedCheck(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	f.RestartFirstGateway()
	f.WaitForHeldRequests(true) // No host has looked the name up again.
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat doc", "new")
}

func TestCheckOfALostEventSurvivesTheCrashOfItsHostAndItsGateway(t *testing.T) {
	f := startClusterWithQueuedCheck(t)
	f.WaitUntil(func() error {
		return e2e.CheckMetric(f.Cluster.Info.Gateways[0].DebugAddress, "duplexfs_unstored_name_checks", 0)
	})
	f.Cluster.Hosts[0].Kill()
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	f.RestartFirstGateway()
	f.WaitForHeldRequests(true) // No host is running.
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, f.Cluster.RestartAll(t.Context()))
	f.WaitForOutput(f.StartProcess(0), "cat doc", "new")
}

func TestChecksBeyondTheirRateDelayNoLookupAndAreReported(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--check-rate=1")
	f.WaitForMeasuredFeed()
	const lookUpAbsentNames = "for index in $(seq 200); do test ! -e absent$index; done"
	f.RunTool("import", f.Directory) // The check of a host's own listing would cover all the names.
	f.Hosts[0].RunScript(lookUpAbsentNames)
	f.WaitUntil(func() error {
		return e2e.CheckMetric(f.Cluster.Info.Gateways[0].DebugAddress, "duplexfs_unstored_name_checks", 0)
	})
	f.RestartFirstGateway() // It makes the checks due.
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		return strings.Contains(strings.Join(report.Actions, "\n"), "Raise --check-rate, which is 1,")
	})
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject", "ListObjectVersions"},
		KeyPrefix: f.Bucket.Prefix + "absent",
	})
	f.Hosts[0].RunScript(lookUpAbsentNames)
}
