package differential

import (
	"errors"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// expectMismatch runs operations, whose result must differ from the model.
func expectMismatch(t *testing.T, hostCount int, operations string) {
	cluster := startCluster(t)
	parsed := program{hostCount: hostCount, cellBytes: 1}
	parsed.parseOperations(t, operations)
	var violation error
	if report := startRunner(t).compareRuns(cluster, parsed, appendTimeout); report != "" {
		violation = errors.New(report)
	}
	devclustertest.ExpectViolation(t, "K24", violation)
}

// t4 has taken no lock since its write, so its read must return "___d". The read fills the page cache, which
// counts as a use by the lock holder t0, and the handle advances to "XY".
func TestKnownBugSynchronousReadAdvancesForAnotherLockHolder(t *testing.T) {
	expectMismatch(t, 2, `t0 open 2 a CREAT|RDWR|SYNC; t0 open 3 a RDWR; t0 fork 4; t0 ofd-setlk 3 shared 4 2; t4 flock 2 shared; t4 write 2 d 3;
		t1 open 5 a TRUNC|WRONLY; t1 write 5 XY 0; t1 close 5; t4 read 2`)
}

func TestKnownBugParentMissesTheAppendOfAChildThatHasReadAnOlderRevision(t *testing.T) {
	expectMismatch(t, 1, `t0 fork 2; t0 open 3 a CREAT|WRONLY; t0 write 3 rrr 0; t0 close 3; t2 open 4 a APPEND|RDWR; t2 read 4;
		t0 open 5 a RDWR|SYNC; t0 write 5 q 2; t2 write 4 a 0; t2 fsync 4; t0 write 5 l 1`)
}
