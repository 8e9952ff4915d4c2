package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestKilledWriterLeavesTheConflictCopyOfItsEarlierSave(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	releaseExports := f.holdExports("doc")
	writer := f.startProcess(0)
	file := writer.startWrite("doc", os.O_RDWR, "SSSS")
	require.NoError(t, errors.Join(file.Sync(), file.WriteRange(0, []byte("KK"))))
	f.putObject("doc", "object")
	releaseExports()
	f.waitForTree(tree{"doc": "object", "doc.conflict": "SSSS"})
	require.NoError(t, writer.Kill())
	require.Equal(t, "KKSS SSSS object", f.hosts[1].runScript("grep -h . doc* | LC_ALL=C sort | xargs"))
}

func TestKilledWriterThatEnlargedFileLeavesThePreviousRevision(t *testing.T) {
	f := useSharedCluster(t)
	writer := f.startProcess(0)
	for _, name := range []string{"resized", "written"} {
		writer.writeFile(name, "AAAA")
		file := writer.openFile(name, os.O_RDWR)
		require.NoError(t, errors.Join(file.Lock(exclusiveFlock), file.Truncate(8)))
		if name == "written" {
			require.NoError(t, file.WriteRange(4, []byte("BBBB")))
		}
	}
	require.NoError(t, writer.Kill())
	for _, name := range []string{"resized", "written"} { // The locks pass on after any save.
		require.NoError(t, f.hosts[1].openFile(name, os.O_RDONLY).Lock(exclusiveFlock))
	}
	f.waitForTree(tree{"resized": "AAAA", "written": "AAAA", "written.conflict": "AAAABBBB"})
}

func TestUnmountDoesNotPublishTheTruncationOfKilledWriter(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].writeFile("report", "saved")
	_, err := f.hosts[0].tryScript(`python3 -c 'import os; os.ftruncate(1, 100); os.kill(os.getpid(), 9)' > report; exit $?`)
	require.ErrorContains(t, err, "exit status 137")
	f.hosts[0].requireContent("report", "saved")
	// The end of the lease publishes the truncation of this file, in the same command.
	f.hosts[0].writeFile("control", "saved")
	script := f.startSuspendedScript(`exec 3> control; : >&3; suspend`)
	f.cluster.Hosts[0].Stop()
	f.waitForObject("control", "")
	f.hosts[1].requireContent("report", "saved")
	_ = script.finishScript() // Its mount has ended.
}
