package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// startClusterWithQueuedCheck returns a cluster that has lost the event of the PUT of "new" to doc, which a host has looked up since.
func startClusterWithQueuedCheck(t *testing.T) *fixture {
	f := startClusterWithoutScan(t)
	f.importObject("doc", "old")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.putObject("doc", "new")
	f.setStoreFaults(control.Faults{})
	f.hosts[0].runScript("stat doc")
	return f
}

// waitForMeasuredFeed ends the time after a start in which each lookup checks the bucket.
func (f *fixture) waitForMeasuredFeed() {
	f.t.Helper()
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.ImportLagSeconds > 0 })
}

func TestGatewayChecksUsedNamesBeforeItStops(t *testing.T) {
	f := startClusterWithQueuedCheck(t)
	f.cluster.Gateways[0].Stop()
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	f.waitForMeasuredFeed()
	f.hosts[0].requireContent("doc", "new")
}

func TestCheckOfALostEventSurvivesTheCrashOfItsGateway(t *testing.T) {
	f := startClusterWithQueuedCheck(t)
	f.applyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "doc",
	})
	f.restartFirstGateway()
	f.waitForHeldRequests(true) // No host has looked the name up again.
	f.setStoreFaults(control.Faults{})
	f.waitForOutput(f.hosts[0], "cat doc", "new")
}

func TestCheckOfALostEventSurvivesTheCrashOfItsHostAndItsGateway(t *testing.T) {
	f := startClusterWithQueuedCheck(t)
	f.waitUntil(func() error {
		return checkMetric(f.cluster.Info.Gateways[0].DebugAddress, "duplexfs_unstored_name_checks", 0)
	})
	f.cluster.Hosts[0].Kill()
	f.applyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "doc",
	})
	f.restartFirstGateway()
	f.waitForHeldRequests(true) // No host is running.
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.cluster.RestartAll(t.Context()))
	f.waitForOutput(f.startProcess(0), "cat doc", "new")
}

func TestChecksBeyondTheirRateDelayNoLookupAndAreReported(t *testing.T) {
	f := startMinimalCluster(t, "--check-rate=1")
	f.waitForMeasuredFeed()
	const lookUpAbsentNames = "for index in $(seq 200); do test ! -e absent$index; done"
	f.runTool("import", f.directory) // The check of a host's own listing would cover all the names.
	f.hosts[0].runScript(lookUpAbsentNames)
	f.waitUntil(func() error {
		return checkMetric(f.cluster.Info.Gateways[0].DebugAddress, "duplexfs_unstored_name_checks", 0)
	})
	f.restartFirstGateway() // It makes the checks due.
	f.waitForClusterStatus(func(report *admin.Status) bool {
		return strings.Contains(strings.Join(report.Actions, "\n"), "Raise --check-rate, which is 1,")
	})
	f.applyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject", "ListObjectVersions"},
		KeyPrefix: f.bucket.Prefix + "absent",
	})
	f.hosts[0].runScript(lookUpAbsentNames)
}
