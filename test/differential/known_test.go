package differential

import (
	"errors"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// t4 has taken no lock since its write, so its read must return "___d". The read fills the page cache, which
// counts as a use by the lock holder t0, and the handle advances to "XY".
func TestKnownBugSynchronousReadAdvancesForAnotherLockHolder(t *testing.T) {
	cluster := startCluster(t)
	parsed := program{hostCount: 2, cellBytes: 1}
	parsed.parseOperations(t, `t0 open 2 a CREAT|RDWR|SYNC; t0 open 3 a RDWR; t0 fork 4; t0 ofd-setlk 3 shared 4 2; t4 flock 2 shared; t4 write 2 d 3;
		t1 open 5 a TRUNC|WRONLY; t1 write 5 XY 0; t1 close 5; t4 read 2`)
	var violation error
	if report := startRunner(t).compareRuns(cluster, parsed, appendTimeout); report != "" {
		violation = errors.New(report)
	}
	devclustertest.ExpectViolation(t, "K24", violation)
}
