package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// startFixtureWithDocuments imports claims/0 to claims/3, without reading them into a cache.
func startFixtureWithDocuments(t *testing.T) *fixture {
	t.Parallel()
	f := startFixture(t, smallCluster)
	for index := range 4 {
		f.putObject(fmt.Sprint("claims/", index), "body")
	}
	f.requireCommand("sync", "/")
	f.runScript(0, "ls -l claims")
	f.waitForStatusText(`In sync: +yes`)
	return f
}

// applyToGateway leaves the test's own requests alone.
func (f *fixture) applyToGateway(rule control.Rule) {
	rule.AccessKeys = []string{f.Gateways[0].AccessKey}
	f.setStoreFaults(control.Faults{Rules: []control.Rule{rule}})
}

func TestStatusNamesAPrefixWhoseReadsFail(t *testing.T) {
	f := startFixtureWithDocuments(t)
	f.applyToGateway(control.Rule{Action: control.Deny, Operations: []string{"GetObject"}, KeyPrefix: "claims/"})
	f.waitForText(`failed calls <b>[0-9.]*[1-9]`, func() string {
		f.runScript(0, "! cat claims/* 2>/dev/null")
		_, page := f.fetchPath("/", nil)
		return page
	})
	report := f.requireCommand("status")
	require.Regexp(t, `partial outage: .*downloads of gateway 1 below "/claims/" failed: .*AccessDenied`, report)
	require.Regexp(t, `Serving: +partly`, report)

	f.setStoreFaults(control.Faults{})
	f.runScript(0, "cat claims/*")
	f.waitForStatusText(`Health: +healthy`)
}

func TestLatencyChartShowsSlowReads(t *testing.T) {
	f := startFixtureWithDocuments(t)
	f.applyToGateway(control.Rule{Action: control.Delay, Delay: 2 * time.Second, Operations: []string{"GetObject"}})
	fileCount := 0
	f.waitForText(`99th percentile of transfers <b>[1-9],\d{3}<`, func() string {
		fileCount++
		key := fmt.Sprint("claims/large", fileCount)
		f.putObject(key, string(make([]byte, 2<<20)))
		f.requireCommand("sync", key)
		f.runScript(0, "head -c 1 "+key)
		_, page := f.fetchPath("/", nil)
		return page
	})
}

func TestImportLagIncludesImportsThatWait(t *testing.T) {
	f := startFixtureWithDocuments(t)
	f.applyToGateway(control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: "claims/"})
	f.putObject("claims/0", "replaced")
	report := waitForReport(f, func(report admin.Status) bool { return report.StuckCount > 0 }, "status")
	require.GreaterOrEqual(t, report.ImportLagSeconds, 30.0)
	require.NotContains(t, fmt.Sprint(report.Problems), "change feed")
	f.waitForPageText("/", `import <b>[3-9]\d(\.\d)?<`)
}

func TestStatusIsNotInSyncWhileUploadsFail(t *testing.T) {
	f := startFixtureWithDocuments(t)
	f.applyToGateway(control.Rule{Action: control.Deny, Operations: []string{"PutObject"}})
	f.runScript(0, "echo saved >claims/new")
	var report string
	f.waitForText("cannot upload", func() string {
		report = f.requireCommand("status")
		return report
	})
	require.Regexp(t, `In sync: +no`, report)
}

func TestDeniedCanariesMakeTheLagUnknown(t *testing.T) {
	f := startFixtureWithDocuments(t)
	f.applyToGateway(control.Rule{Action: control.Deny, Operations: []string{"DeleteObject"}})
	// The lag of the last canary passes the limit of 15 s meanwhile.
	f.waitForStatusText(`cannot measure the lag of the change feed: .*AccessDenied`)
	for start := time.Now(); time.Since(start) < 16*time.Second; time.Sleep(time.Second) {
		report := f.requireCommand("status")
		require.NotContains(t, report, "stalled")
		require.Regexp(t, `(?s)In sync: +unknown.*Import: +lag unknown`, report)
	}
	f.setStoreFaults(control.Faults{})
	f.waitForStatusText(`In sync: +yes`)
}
