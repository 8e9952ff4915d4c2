package known

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestOpenDoesNotWaitForAnUnansweredExportThatAPutHasOvertaken(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("doc", "old")
	f.ApplyToGateways(control.Rule{
		Action: control.Disconnect, Operations: []string{"PutObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitUntil(func() error {
		if f.ReadCounter("duplexfs_export_unknown_outcomes_total") == 0 {
			return errors.New("the export has not failed")
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	f.PutObject("doc", "object")
	require.NoError(t, findDelayedOpen(f))
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "file"})
}
