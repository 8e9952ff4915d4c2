package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKilledWriterLeavesTheConflictCopyOfItsEarlierSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	releaseExports := f.HoldExports("doc")
	writer := f.StartProcess(0)
	file := writer.StartWrite("doc", os.O_RDWR, "SSSS")
	require.NoError(t, errors.Join(file.Sync(), file.WriteRange(0, []byte("KK"))))
	f.PutObject("doc", "object")
	releaseExports()
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "SSSS"})
	require.NoError(t, writer.Kill())
	require.Equal(t, "KKSS SSSS object", f.Hosts[1].RunScript("grep -h . doc* | LC_ALL=C sort | xargs"))
}

func TestKilledWriterThatEnlargedFileLeavesThePreviousRevision(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	writer := f.StartProcess(0)
	for _, name := range []string{"resized", "written"} {
		writer.MustWriteFile(name, "AAAA")
		file := writer.OpenFile(name, os.O_RDWR)
		require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Truncate(8)))
		if name == "written" {
			require.NoError(t, file.WriteRange(4, []byte("BBBB")))
		}
	}
	require.NoError(t, writer.Kill())
	for _, name := range []string{"resized", "written"} { // The locks pass on after any save.
		require.NoError(t, f.Hosts[1].OpenFile(name, os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	}
	f.WaitForTree(e2e.Tree{"resized": "AAAA", "written": "AAAA", "written.conflict": "AAAABBBB"})
}

func TestUnmountDoesNotPublishTheTruncationOfKilledWriter(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("report", "saved")
	_, err := f.Hosts[0].TryScript(
		`python3 -c 'import os; os.ftruncate(1, 100); os.kill(os.getpid(), 9)' > report; exit $?`)
	require.ErrorContains(t, err, "exit status 137")
	f.Hosts[0].RequireContent("report", "saved")
	// The end of the lease publishes the truncation of this file, in the same command.
	f.Hosts[0].MustWriteFile("control", "saved")
	script := f.StartSuspendedScript(`exec 3> control; : >&3; suspend`)
	f.Cluster.Hosts[0].Stop()
	f.WaitForObject("control", "")
	f.Hosts[1].RequireContent("report", "saved")
	_ = script.FinishScript() // Its mount has ended.
}
