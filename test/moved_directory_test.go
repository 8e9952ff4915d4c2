package test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// canKernelPruneNodes reports whether the kernel is Linux 6.18 or later.
func canKernelPruneNodes(t *testing.T) bool {
	var major, minor int
	release, err := os.ReadFile("/proc/sys/kernel/osrelease")
	require.NoError(t, err)
	_, err = fmt.Sscanf(string(release), "%d.%d", &major, &minor)
	require.NoError(t, err)
	return major > 6 || major == 6 && minor >= 18
}

func TestHostsTakeTurnsToMoveOneDirectory(t *testing.T) {
	f := useSharedCluster(t)
	for _, directory := range []string{"inbox", "review", "done", "inbox/claim", "inbox/claim/scans"} {
		require.NoError(t, f.hosts[0].Mkdir(directory))
	}
	f.hosts[1].writeFile("inbox/claim/scans/a.pdf", "scan")
	_, err := f.hosts[0].Stat("inbox/claim/scans/a.pdf")
	require.NoError(t, err)
	require.NoError(t, f.hosts[1].Rename("inbox/claim", "review/claim"))
	if err = f.hosts[0].Rename("review/claim", "done/claim"); errors.Is(err, syscall.ESTALE) && !canKernelPruneNodes(t) {
		devclustertest.LogViolation(t, "known/01", err)
		_, err = f.hosts[0].Stat("review/claim")
		err = errors.Join(err, f.hosts[0].Rename("review/claim", "done/claim"))
	}
	require.NoError(t, err)
	f.hosts[0].requireContent("done/claim/scans/a.pdf", "scan")
}
