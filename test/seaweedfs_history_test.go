package test

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestPlainMarkerHidesNoVersionOnSeaweedFS(t *testing.T) {
	var first string
	f := startSeaweedFSCluster(t, func(f *fixture) {
		f.putObject("claims/", "")
		first = f.putObject("claims/scan", "first")
		f.putObject("claims/scan", "second")
	})
	require.Contains(t, f.runTool("history", f.directory+"/claims/scan"), first)
}

func TestRestoreKeepsAFilePrivateOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 751 claims")
	f.runTool("sync", f.directory)
	version := f.putObject("claims/scan", "secret")
	f.runTool("sync", f.directory)
	require.NoError(t, f.hosts[0].Unlink("claims/scan"))
	f.runTool("restore", f.directory+"/claims/scan", "--version", version)
	require.Equal(t, "640", f.hosts[0].runScript("stat -c %a claims/scan"))
}

// restorePrivateFile restores an object that inherited mode 0600, after script has run and the records of the markers have expired.
// It returns the file's mode and the output of restore.
func restorePrivateFile(t *testing.T, script string) (mode, output string, err error) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 700 claims")
	f.runTool("sync", f.directory)
	version := f.putObject("claims/scan", "secret")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("sleep 1.5; " + script) // The store's times have whole seconds.
	f.runTool("sync", f.directory)
	f.purgeVersions(isMarkerRecord)
	arguments := []string{"restore", f.directory + "/claims/scan", "--version", version, "--cluster", f.cluster.InfoPath()}
	combined, err := exec.CommandContext(t.Context(), f.cluster.Config.Binary, arguments...).CombinedOutput()
	f.hosts[0].requireContent("claims/scan", "secret")
	return f.hosts[0].runScript("stat -c %a claims/scan"), string(combined), err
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
	for name, script := range map[string]string{"deleted": "rm claims/scan", "opened": "echo edit >claims/scan; chmod 644 claims/scan"} {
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
	f := startSeaweedFSCluster(t, func(*fixture) {})
	for key, draftCount := range draftCountByKey {
		for range draftCount {
			f.putObject(key, "draft")
		}
	}
	f.hosts[0].runScript("sleep 1.5") // The store's times have whole seconds.
	for key := range draftCountByKey {
		f.putObject(key, buckettest.SlowBody)
	}
	moment := f.hosts[0].runScript("date -u +%FT%T.%NZ; sleep 1.5")
	f.putObject("claims/damaged", "damage")
	require.NotRegexp(t, "claims/(unchanged|busy)", f.runTool("restore", f.directory+"/claims", "--at", moment))
	for key := range draftCountByKey {
		f.hosts[0].requireContent(key, buckettest.SlowBody)
	}
	var history admin.History
	require.NoError(t, json.Unmarshal([]byte(f.runTool("history", f.directory+"/claims/busy")), &history))
	require.EqualValues(t, len(buckettest.SlowBody), history.Versions[0].Size)
}
