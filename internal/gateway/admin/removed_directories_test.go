package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestSyncWaitsForTheWritesIntoARemovedDirectory(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ script, path string }{
		"save": {"mkdir claims/18; echo private >claims/18/scan", "claims/18"},
		"move": {"mv inbox/18 claims/18", "claims"},
	} {
		t.Run(name, func(t *testing.T) {
			f := admintest.StartFixture(t, admintest.SmallCluster)
			f.RunScript(0, "mkdir -p claims inbox/18; echo private >inbox/18/scan")
			f.RequireCommand("sync", "/")
			const writeDelay = 4 * time.Second
			f.SetStoreFaults(control.Faults{Rules: []control.Rule{{
				Action: control.Delay, Delay: writeDelay, Operations: []string{"PutObject", "CopyObject"},
				KeyPrefix: "claims/18/scan",
			}}})
			f.RunScript(0, variant.script+"; sleep 1.5; rm -r claims/18") // The write is then usually in flight.
			f.RequireCommand("sync", variant.path)
			listVersions := func() []bucket.Version {
				page, err := f.Bucket.ListVersions(t.Context(), bucket.VersionsRequest{Prefix: "claims/18/scan"})
				require.NoError(t, err)
				return page.Versions
			}
			synchronized := listVersions()
			time.Sleep(writeDelay)
			f.RequireCommand("drain")
			require.Len(t, listVersions(), len(synchronized), "the key has changed after the sync")
		})
	}
}
