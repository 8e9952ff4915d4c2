package test

import (
	"errors"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// See journal/bugs/lost-cluster-during-a-move.md.
func TestKnownBugClusterThatIsLostDuringAMoveOpensTheUnmovedObjects(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 old")
	f.importObject("old/doc", "body")
	f.runTool("sync", f.directory)
	release := f.holdExports("new/doc")
	f.hosts[0].runScript("mv old new")
	f.waitUntil(func() error {
		versions, err := f.bucket.ListVersions(t.Context())
		if markers := versions["old/"]; err == nil && !markers[len(markers)-1].IsDeleteMarker {
			return errors.New("the old marker is not deleted")
		}
		return err
	})
	f.cluster.Gateways[0].Kill()
	release()
	f.startSuccessorCluster()
	devclustertest.ExpectViolation(t, "tools/10", compareContent("700", []byte(f.hosts[0].runScript("stat -c %a old"))))
}
