package contract

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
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
	f := e2e.UseSharedCluster(t)
	for _, directory := range []string{"inbox", "review", "done", "inbox/claim", "inbox/claim/scans"} {
		require.NoError(t, f.Hosts[0].Mkdir(directory))
	}
	f.Hosts[1].MustWriteFile("inbox/claim/scans/a.pdf", "scan")
	_, err := f.Hosts[0].Stat("inbox/claim/scans/a.pdf")
	require.NoError(t, err)
	require.NoError(t, f.Hosts[1].Rename("inbox/claim", "review/claim"))
	if err = f.Hosts[0].Rename("review/claim", "done/claim"); errors.Is(err, syscall.ESTALE) && !canKernelPruneNodes(t) {
		devclustertest.LogViolation(t, "known/01", err)
		_, err = f.Hosts[0].Stat("review/claim")
		err = errors.Join(err, f.Hosts[0].Rename("review/claim", "done/claim"))
	}
	require.NoError(t, err)
	f.Hosts[0].RequireContent("done/claim/scans/a.pdf", "scan")
}
