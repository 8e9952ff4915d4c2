package admin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

// startFixtureWithDocuments imports claims/0 to claims/3, without reading them into a cache.
func startFixtureWithDocuments(t *testing.T) *admintest.Fixture {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	for index := range 4 {
		f.PutObject(fmt.Sprint("claims/", index), "body")
	}
	f.RequireCommand("sync", "/")
	f.RunScript(0, "ls -l claims")
	f.WaitForStatusText(`In sync: +yes`)
	return f
}

// applyToGateway leaves the test's own requests alone.
func applyToGateway(f *admintest.Fixture, rule control.Rule) {
	rule.AccessKeys = []string{f.Gateways[0].AccessKey}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
}

func TestStatusNamesAPrefixWhoseReadsFail(t *testing.T) {
	f := startFixtureWithDocuments(t)
	applyToGateway(f, control.Rule{Action: control.Deny, Operations: []string{"GetObject"}, KeyPrefix: "claims/"})
	f.WaitForText(`failed calls <b>[0-9.]*[1-9]`, func() string {
		f.RunScript(0, "! cat claims/* 2>/dev/null")
		_, page := fetchPath(f, "/", nil)
		return page
	})
	report := f.RequireCommand("status")
	require.Regexp(t, `partial outage: .*downloads of gateway 1 below "/claims/" failed: .*AccessDenied`, report)
	require.Regexp(t, `Serving: +partly`, report)

	f.SetStoreFaults(control.Faults{})
	f.RunScript(0, "cat claims/*")
	f.WaitForStatusText(`Health: +healthy`)
}

func TestLatencyChartShowsSlowReads(t *testing.T) {
	f := startFixtureWithDocuments(t)
	applyToGateway(f, control.Rule{Action: control.Delay, Delay: 2 * time.Second, Operations: []string{"GetObject"}})
	fileCount := 0
	f.WaitForText(`99th percentile of transfers <b>[1-9],\d{3}<`, func() string {
		fileCount++
		key := fmt.Sprint("claims/large", fileCount)
		f.PutObject(key, string(make([]byte, 2<<20)))
		f.RequireCommand("sync", key)
		f.RunScript(0, "head -c 1 "+key)
		_, page := fetchPath(f, "/", nil)
		return page
	})
}

func TestImportLagIncludesImportsThatWait(t *testing.T) {
	f := startFixtureWithDocuments(t)
	applyToGateway(f, control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: "claims/"})
	f.PutObject("claims/0", "replaced")
	report := admintest.WaitForReport(f, func(report admin.Status) bool { return report.StuckCount > 0 }, "status")
	require.GreaterOrEqual(t, report.ImportLagSeconds, 30.0)
	require.NotContains(t, fmt.Sprint(report.Problems), "change feed")
	waitForPageText(f, "/", `import <b>[3-9]\d(\.\d)?<`)
}

func TestStatusIsNotInSyncWhileUploadsFail(t *testing.T) {
	f := startFixtureWithDocuments(t)
	applyToGateway(f, control.Rule{Action: control.Deny, Operations: []string{"PutObject"}})
	f.RunScript(0, "echo saved >claims/new")
	var report string
	f.WaitForText("cannot upload", func() string {
		report = f.RequireCommand("status")
		return report
	})
	require.Regexp(t, `In sync: +no`, report)
}

func TestDeniedCanariesMakeTheLagUnknown(t *testing.T) {
	f := startFixtureWithDocuments(t)
	applyToGateway(f, control.Rule{Action: control.Deny, Operations: []string{"DeleteObject"}})
	// The lag of the last canary passes the limit of 15 s meanwhile.
	f.WaitForStatusText(`cannot measure the lag of the change feed: .*AccessDenied`)
	for start := time.Now(); time.Since(start) < 16*time.Second; time.Sleep(time.Second) {
		report := f.RequireCommand("status")
		require.NotContains(t, report, "stalled")
		require.Regexp(t, `(?s)In sync: +unknown.*Import: +lag unknown`, report)
	}
	f.SetStoreFaults(control.Faults{})
	f.WaitForStatusText(`In sync: +yes`)
}

// waitForRefusal returns once the status names key, which is before the key is stuck.
func waitForRefusal(f *admintest.Fixture, key string) {
	f.T.Helper()
	report := admintest.WaitForReport(f, func(report admin.Status) bool {
		return strings.Contains(report.InSync.Reason, key)
	}, "status")
	require.NotEqual(f.T, "yes", report.InSync.Value)
}

func TestRefusedKeyIsReportedBeforeItIsStuck(t *testing.T) {
	f := startFixtureWithDocuments(t)
	f.DenyExports("denied")
	f.RunScript(0, "echo saved >denied-first")
	waitForRefusal(f, "denied-first")
	f.RunScript(0, "mv denied-first denied-second")
	waitForRefusal(f, "denied-second")
	f.RunScript(0, "rm denied-second; mv claims denied")
	waitForRefusal(f, "denied/")
	report := admintest.GetReport[admin.Status](f, "status")
	require.Equal(t, "degraded", report.Condition)
	require.NotContains(t, fmt.Sprint(report.Actions), "throttles")
}

func TestFailingImportOutlivesItsLeader(t *testing.T) {
	f := startFixtureWithDocuments(t)
	applyToGateway(f, control.Rule{Action: control.Deny, KeyPrefix: "claims/0"})
	f.PutObject("claims/0", "replaced")
	admintest.WaitForReport(f, func(report admin.Status) bool { return report.StuckCount > 0 }, "status")
	f.Gateways[0].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	isKnown := func(report admin.Status) bool { return report.InSync.Value != "unknown" }
	report := admintest.WaitForReport(f, isKnown, "status")
	require.Equal(t, "no", report.InSync.Value, report.InSync.Reason)
	f.SetStoreFaults(control.Faults{})
	f.WaitForStatusText(`In sync: +yes`)
}
