package operations

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugPermanentDeleteOfAPageFailsItsFiles(t *testing.T) {
	f := startEvictingCluster(t, 1)
	createClaims(f)
	evictState(f)
	destroyPages(f)
	_, err := f.Hosts[0].TryScript("cat claims/*/*")
	devclustertest.ExpectViolation(t, "permanently deleted page", err)
}
