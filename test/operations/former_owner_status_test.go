package operations

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestFormerOwnerListsNoFileWhoseDraftItHasCopied(t *testing.T) {
	e2e.SkipOnExternalStore(t) // Other tests use the record of that bucket.
	store := e2e.UseUnownedPrefix(t)
	config := e2e.MakeClusterConfig(store, "")
	config.NFSExport = devcluster.LoopbackExport
	former := e2e.NewFixture(t, devclustertest.Start(t, config))
	former.Hosts[0].MustWriteFile("ledger", "saved")
	former.WaitForObject("ledger", "saved")
	admintest.StageDraft(t, former.Cluster.Info.NFSAddresses[0], former.Directory+"/ledger", "draft")
	waitForStatus := func(isExpected func(report string) bool) {
		former.WaitUntil(func() error {
			report := strings.ReplaceAll(former.RunTool("status"), " ", "")
			if !isExpected(report) {
				return fmt.Errorf("the former owner has an unexpected status: %s", report)
			}
			return nil
		})
	}
	// The NFS server lists a file from its second sample on, at most 4 s after the write.
	agePattern := regexp.MustCompile(`ledger","host":"[^"]*","[a-z_]*seconds":([5-9]|\d\d)`)
	waitForStatus(agePattern.MatchString)

	config = e2e.MakeClusterConfig(store, "")
	config.Transfer = devcluster.TransferAtOnce
	successor := &e2e.Fixture{
		T: t, Cluster: devclustertest.Start(t, config), Directory: former.Directory, Bucket: former.Bucket,
	}
	successor.Hosts = []*e2e.Process{successor.StartProcess(0)}
	successor.WaitForTree(e2e.Tree{"ledger": "saved", "ledger.conflict": "draft"})
	waitForStatus(func(report string) bool {
		return strings.Contains(report, "transferredtoanothercluster") && strings.Contains(report, `"unpublished_files":[]`)
	})
}
