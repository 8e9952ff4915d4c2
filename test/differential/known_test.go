package differential

import (
	"errors"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// With this seed a child that has locked the file writes through an inherited descriptor with O_TRUNC. The model expects
// a conflict copy, and the mount gives the result of the local file system. A change of the model can change the program.
func TestKnownBugSeedBeyondThoseOfCIDiffersFromTheModel(t *testing.T) {
	cluster := startCluster(t)
	var violation error
	if report := startRunner(t).compareRuns(cluster, generateProgram(5105, false), appendTimeout); report != "" {
		violation = errors.New(report)
	}
	devclustertest.LogViolation(t, "K24", violation)
}
