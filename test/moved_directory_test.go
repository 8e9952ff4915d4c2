package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostsTakeTurnsToMoveOneDirectory(t *testing.T) {
	var major, minor int
	release, err := os.ReadFile("/proc/sys/kernel/osrelease")
	require.NoError(t, err)
	if _, _ = fmt.Sscanf(string(release), "%d.%d", &major, &minor); major < 6 || major == 6 && minor < 18 {
		t.Skip("the kernel prunes nodes on request since Linux 6.18")
	}
	f := useSharedCluster(t)
	for _, directory := range []string{"inbox", "review", "done", "inbox/claim", "inbox/claim/scans"} {
		require.NoError(t, f.hosts[0].Mkdir(directory))
	}
	f.hosts[1].writeFile("inbox/claim/scans/a.pdf", "scan")
	_, err = f.hosts[0].Stat("inbox/claim/scans/a.pdf")
	require.NoError(t, err)
	require.NoError(t, f.hosts[1].Rename("inbox/claim", "review/claim"))
	require.NoError(t, f.hosts[0].Rename("review/claim", "done/claim"))
	f.hosts[0].requireContent("done/claim/scans/a.pdf", "scan")
}
