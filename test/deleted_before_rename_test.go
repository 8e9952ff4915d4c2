package test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestRenameDoesNotRestoreDeletedObject(t *testing.T) {
	f := startMinimalCluster(t)
	for _, key := range []string{"case/sub/erased", "case/sub/kept", "single"} {
		f.importObject(key, key)
	}
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.deleteObject("case/sub/erased")
	f.deleteObject("single")
	require.NoError(t, f.hosts[0].Rename("case", "moved"))
	require.ErrorIs(t, f.hosts[0].Rename("single", "renamed"), syscall.ENOENT)
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"moved/sub/kept": "case/sub/kept"})
}
