package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugLargeExtendedAttributeOfALoserReachesTheWinner(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/12", useSharedCluster(t).findViolation("False", extendedAttributeRace+`
os.setxattr(descriptor, "user.large", bytes(40000))
os.close(descriptor)
print("user.large" in os.listxattr(local + "doc"))`))
}
