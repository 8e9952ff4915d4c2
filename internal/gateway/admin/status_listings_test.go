package admin_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestStatusCountsTheHostsOfTheCommonVersionAndNamesTheOthers(t *testing.T) {
	report := &admin.Status{Overview: &shard.Overview{}}
	for _, name := range []string{"host-1", "host-10", "host-2"} {
		report.Hosts = append(report.Hosts, shard.HostOverview{Name: name, SoftwareVersion: "old", ClusterVersion: 4})
	}
	for index := range 397 {
		host := shard.HostOverview{Name: fmt.Sprint("web-", index), SoftwareVersion: "new", ClusterVersion: 5}
		report.Hosts = append(report.Hosts, host)
	}
	var output strings.Builder
	report.Print(&output)
	require.Contains(t, output.String(),
		"old (cluster 4)\thost-1 host-2 host-10\nnew (cluster 5)\t397 hosts, which --json lists\n")
}

func TestStuckKeysAreSortedAndTheHiddenOnesCounted(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir d{0..8}")
	f.RequireCommand("sync", "/")
	f.DenyExports("d")
	f.RunScript(0, "for name in d{8..0}/{e,d,c,b,a}; do echo data > $name; done")
	var expected []string
	for index := range 20 {
		expected = append(expected, fmt.Sprintf("d%d/%c", index/5, 'a'+index%5))
	}
	f.WaitForStatusText(`\nand 25 more$`)
	stuckKeyPattern := regexp.MustCompile(`(?m)(?:^|<article><p class="path">)(d\d/[a-e])`)
	listKeys := func(text string) (keys []string) {
		for _, match := range stuckKeyPattern.FindAllStringSubmatch(text, -1) {
			keys = append(keys, match[1])
		}
		return keys
	}
	for range 3 {
		text, _ := f.RunCommand("status")
		require.Equal(t, expected, listKeys(text))
		_, page := fetchPath(f, "/", nil)
		require.Equal(t, expected[:10], listKeys(page))
		require.Contains(t, page, "Showing the first 10 of 45 keys")
	}
}

func TestStatusNamesTheRenamedDirectoryUntilItsKeysHaveMoved(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -p claims/2026/{a,b} new; for name in claims/2026/{a,b}/{1,2}; do echo data > $name; done")
	f.RunScript(0, "mv new archive")
	f.RequireCommand("sync", "/")
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{{
		Action: control.Hold, Operations: []string{"CopyObject"}, KeyPrefix: "archive/2026/",
	}}})
	f.RunScript(0, "mv claims/2026 archive/")
	admintest.WaitForReport(f, func(report *admin.Status) bool {
		return report.MoveBacklog > 0 && len(report.Moves) == 0
	}, "status")
	f.WaitForStatusText(`Moves: +backlog \d+, to archive/2026/\n`)
	waitForPageText(f, "/", `<p class="path">archive/2026/</p>`)
	f.SetStoreFaults(control.Faults{})
	f.WaitForStatusText(`Moves: +backlog 0\n`)
}
