package sync

import (
	"errors"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Under overload each such event is received and routed again, which takes the CPU of the imports. The test fails once
// a gateway keeps the events that it has accepted. See journal/bugs/open-cluster-limits.md.
func TestKnownBugEventOfALateImportReturnsToTheQueue(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("document", "old")
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "document",
	})
	f.PutObject("document", "newer")
	f.WaitUntil(func() error {
		if !strings.Contains(f.Cluster.Gateways[0].ReadLogTail(1000), "will be delivered again") {
			return errors.New("the known bug did not show")
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"document": "newer"})
}
