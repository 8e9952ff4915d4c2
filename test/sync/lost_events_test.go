package sync

import (
	"fmt"
	"strings"
	"syscall"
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

// startClusterWithoutScan returns a fixture in a directory that is too large for the scan to list.
func startClusterWithoutScan(t *testing.T) *e2e.Fixture {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	for index := range 1001 {
		f.PutObject(fmt.Sprint("other", index), "")
	}
	f.WaitForQueuedEvents(0)
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	return f
}

func TestShadowedUploadWithLostEventIsRecoveredByLookupAndSync(t *testing.T) {
	f := startClusterWithoutScan(t)
	for _, name := range []string{"read", "synced"} {
		_, err := f.Bucket.PutMultipart(t.Context(), name, []byte("object"), func() {
			f.Hosts[0].MustWriteFile(name, "file")
			f.WaitForObject(name, "file")
			f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
		})
		require.NoError(t, err)
		f.SetStoreFaults(control.Faults{})
	}
	f.RunTool("sync", f.Directory+"/synced")
	require.Contains(t, f.RunTool("conflicts", "list"), "/synced.conflict-")
	f.WaitUntil(func() error {
		f.Hosts[0].RequireContent("read", "file")
		if conflicts := f.RunTool("conflicts", "list"); !strings.Contains(conflicts, "/read.conflict-") {
			return fmt.Errorf("the conflicts are %s", conflicts)
		}
		return nil
	})
	require.Equal(t, "objectobject", f.Hosts[0].RunScript("cat *.conflict-*"))
}

func TestLookupsHealLostEventsOfDirectories(t *testing.T) {
	f := startClusterWithoutScan(t)
	for _, key := range []string{"report/part", "scan", "closed/doc", "private/doc"} {
		f.ImportObject(key, "old")
	}
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.DeleteObject("report/part")
	f.PutObject("report", "new")
	f.PutObject("scan/page", "new")
	f.DeleteObject("closed/doc")
	f.PutObjectWithUserMetadata("private/", "", map[string]string{"file-permissions": "0040700"})
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat report scan/page 2>&1 || true; test -e closed || echo; stat -c %a private",
		"newnew\n700")
}

func TestRenameOfUnlistedTreeRefusesKeyAboveTheLimit(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	key := "tree/" + strings.Repeat(strings.Repeat("d", 199)+"/", 4)
	key += strings.Repeat("f", 1020-len(f.Bucket.Prefix)-len(key))
	f.PutObject(key, "object")
	f.WaitForQueuedEvents(0)
	require.ErrorIs(t, f.StartProcess(0).Rename("tree", "tree-closed-2026"), syscall.ENAMETOOLONG)
}
