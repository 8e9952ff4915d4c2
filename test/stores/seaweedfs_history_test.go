package stores

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPlainMarkerHidesNoVersionOnSeaweedFS(t *testing.T) {
	var first string
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		f.PutObject("claims/", "")
		first = f.PutObject("claims/scan", "first")
		f.PutObject("claims/scan", "second")
	})
	require.Contains(t, f.RunTool("history", f.Directory+"/claims/scan"), first)
}

func TestRestoreKeepsAFilePrivateOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.Hosts[0].RunScript("mkdir -m 751 claims")
	f.RunTool("sync", f.Directory)
	version := f.PutObject("claims/scan", "secret")
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.Hosts[0].Unlink("claims/scan"))
	f.RunTool("restore", f.Directory+"/claims/scan", "--version", version)
	require.Equal(t, "640", f.Hosts[0].RunScript("stat -c %a claims/scan"))
}

// restorePrivateFile restores an object that inherited mode 0600, after script has run and the records of the markers
// have expired. It returns the file's mode and the output of restore.
func restorePrivateFile(t *testing.T, script string) (mode, output string, err error) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.Hosts[0].RunScript("mkdir -m 700 claims")
	f.RunTool("sync", f.Directory)
	version := f.PutObject("claims/scan", "secret")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("sleep 1.5; " + script) // The store's times have whole seconds.
	f.RunTool("sync", f.Directory)
	purgeVersions(f, isMarkerRecord)
	arguments := []string{"restore", f.Directory + "/claims/scan", "--version", version, "--cluster", f.Cluster.InfoPath()}
	combined, err := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, arguments...).CombinedOutput()
	f.Hosts[0].RequireContent("claims/scan", "secret")
	return f.Hosts[0].RunScript("stat -c %a claims/scan"), string(combined), err
}

func TestRestoreKeepsAFilePrivateInAnOpenedDirectoryOnSeaweedFS(t *testing.T) {
	mode, output, err := restorePrivateFile(t, "echo edit >claims/scan; chmod 755 claims")
	require.Equal(t, "600", mode)
	require.Error(t, err)
	require.Contains(t, output, "check its owner and mode")
}

func TestRestoreMakesAnOpenedFilePrivateInAChangedDirectoryOnSeaweedFS(t *testing.T) {
	mode, output, err := restorePrivateFile(t, "chmod 711 claims; echo edit >claims/scan; chmod 644 claims/scan")
	require.Equal(t, "600", mode)
	require.Error(t, err)
	require.Contains(t, output, "check its owner and mode")
}

func TestRestoredFileInheritsNothingFromAnOpenedDirectoryOnSeaweedFS(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"deleted": "rm claims/scan", "opened": "echo edit >claims/scan; chmod 644 claims/scan",
	} {
		t.Run(name, func(t *testing.T) {
			mode, output, err := restorePrivateFile(t, script+"; chmod 755 claims")
			require.Equal(t, "600", mode)
			require.Error(t, err)
			require.Contains(t, output, "check its owner and mode")
		})
	}
}

func TestRestoreSelectsTheWriteThatEndedLastOnSeaweedFS(t *testing.T) {
	draftCountByKey := map[string]int{"claims/unchanged": 1, "claims/damaged": 1, "claims/busy": 20}
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	for key, draftCount := range draftCountByKey {
		for range draftCount {
			f.PutObject(key, "draft")
		}
	}
	f.Hosts[0].RunScript("sleep 1.5") // The store's times have whole seconds.
	for key := range draftCountByKey {
		f.PutObject(key, buckettest.SlowBody)
	}
	moment := f.Hosts[0].RunScript("date -u +%FT%T.%NZ; sleep 1.5")
	f.PutObject("claims/damaged", "damage")
	require.NotRegexp(t, "claims/(unchanged|busy)", f.RunTool("restore", f.Directory+"/claims", "--at", moment))
	for key := range draftCountByKey {
		f.Hosts[0].RequireContent(key, buckettest.SlowBody)
	}
	var history admin.History
	require.NoError(t, json.Unmarshal([]byte(f.RunTool("history", f.Directory+"/claims/busy")), &history))
	require.EqualValues(t, len(buckettest.SlowBody), history.Versions[0].Size)
}
