package admin_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestResolveDiscardsNoSaveThatTheBucketLacks(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	for _, keep := range []string{"copy", "current"} {
		conflict := f.CreateConflict(keep + "/doc")
		discarded := map[string]string{"copy": conflict.OriginalPath, "current": conflict.Path}[keep]
		f.SetStoreFaults(control.Faults{Latency: 50 * time.Millisecond})
		file, err := os.OpenFile(f.Hosts[0].MountPath+"/"+discarded, os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0)
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() {
			_, err := f.RunCommand("conflicts", "resolve", conflict.Path, "--keep", keep)
			result <- err
		}()
		var namedSize int64 // the size of the last save that had the name
		for len(result) == 0 {
			_, err := file.WriteString("record")
			require.NoError(t, err)
			if info, err := os.Stat(file.Name()); err == nil {
				namedSize = max(namedSize, info.Size())
			}
		}
		require.NoError(t, file.Close())
		if err := <-result; err != nil {
			require.ErrorContains(t, err, "keeps changing the file")
			f.RequireCommand("conflicts", "resolve", conflict.Path, "--keep", keep)
		}
		var sizes []int64
		for _, version := range admintest.GetReport[admin.History](f, "history", discarded).Versions {
			sizes = append(sizes, int64(version.Size))
		}
		require.Contains(t, sizes, namedSize)
	}
}

func TestKeepBothReplacesTheLastConflictMark(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	resolution := admintest.GetReport[admin.Resolution](f, "conflicts", "resolve",
		f.CreateConflict("a.conflict-of-interest.txt").Path, "--keep", "both")
	require.True(t, strings.HasPrefix(resolution.Path, "a.conflict-of-interest.kept-"), resolution.Path)
}

func TestResolutionKeepsThePresentPermissionsOfTheDocument(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	conflict := f.CreateConflict("doc")
	f.RunScript(0, "chown 2003 doc; chmod 600 doc")
	f.RequireCommand("conflicts", "resolve", conflict.Path, "--keep", "copy")
	f.RequirePermissions(map[string]string{"doc": "2003 600"})
}

func TestResolutionKeepsAChownThatWaitsForAnOverwrite(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	conflict := f.CreateConflict("doc")
	f.StartWaitingChown("doc", 2003)
	f.RequireCommand("conflicts", "resolve", conflict.Path, "--keep", "copy")
	f.RequirePermissions(map[string]string{"doc": "2003 600"})
}
