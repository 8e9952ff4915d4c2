package known

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// restartDuringWrite kills the gateway while the store holds the request with operation that change causes. A PUT then
// replaces "doc".
func restartDuringWrite(t *testing.T, operation string, change func(*e2e.Fixture)) *e2e.Fixture {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.ImportObject("doc", "old")
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{operation}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	change(f)
	f.WaitForHeldRequests(true)
	f.Cluster.Gateways[0].Kill()
	f.PutObject("doc", "object")
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	return f
}

// findDelayedOpen returns an error if the open of "doc" waits for most of bucket.WriteLifetime.
func findDelayedOpen(f *e2e.Fixture) error {
	start := time.Now()
	f.Hosts[0].OpenFile("doc", os.O_RDWR|os.O_CREATE)
	if duration := time.Since(start); duration > 20*time.Second {
		return fmt.Errorf("the open took %v", duration)
	}
	return nil
}

func TestOpenAfterARestartDoesNotWaitForAnOvertakenExport(t *testing.T) {
	f := restartDuringWrite(t, "PutObject", func(f *e2e.Fixture) { f.Hosts[0].MustWriteFile("doc", "file") })
	require.NoError(t, findDelayedOpen(f))
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "file"})
	f.Hosts[0].MustWriteFile("doc", "later")
	f.WaitForTree(e2e.Tree{"doc": "later", "doc.conflict": "file"})
}

func TestOpenAfterARestartDoesNotWaitForAnOvertakenDelete(t *testing.T) {
	f := restartDuringWrite(t, "DeleteObject", func(f *e2e.Fixture) { require.NoError(t, f.Hosts[0].Unlink("doc")) })
	require.NoError(t, findDelayedOpen(f))
	f.WaitForTree(e2e.Tree{"doc": "object"})
}

func TestKnownBugSavedBytesAreNotEncryptedAtRest(t *testing.T) {
	const secret = "the content of a private file"
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	var violation error
	for attempt := 0; violation == nil && attempt < 10; attempt++ { // A checkpoint can drop the segment.
		f.Hosts[0].MustWriteFile("doc", secret)
		paths, err := filepath.Glob(filepath.Join(f.Cluster.Gateways[0].DataDirectory, "raft", "log", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			if segment, _ := os.ReadFile(path); bytes.Contains(segment, []byte(secret)) {
				violation = fmt.Errorf("%s has the saved bytes as plain text", path)
			}
		}
	}
	devclustertest.ExpectViolation(t, "unencrypted disks", violation)
}

func TestKnownBugMoveOfALargeDirectoryOutlastsTheConvergenceLimit(t *testing.T) {
	const fileCount, largeFileCount, prefixWriteRate = 50, 3_000_000, 3500 // That is the initial rate of Amazon S3.
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].RunScript(fmt.Sprintf("mkdir old; echo body | tee old/{1..%d}", fileCount))
	f.RunTool("sync", f.Directory)
	countCopies, countPuts := f.StartRequestCounter("CopyObject"), f.StartRequestCounter("PutObject")
	f.Hosts[0].RunScript("mv old new")
	f.RunTool("sync", f.Directory)
	var violation error
	writeCount := countCopies() + countPuts()
	if duration := time.Duration(writeCount*largeFileCount/fileCount/prefixWriteRate) * time.Second; duration >
		e2e.ConditionTimeout {
		violation = fmt.Errorf("%d files took %d writes, so %d would take %v at %d writes/s", fileCount, writeCount,
			largeFileCount, duration, prefixWriteRate)
	}
	devclustertest.ExpectViolation(t, "K12", violation)
}
