package stores

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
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

func TestRenameKeepsAGzipBodyOnSeaweedFS(t *testing.T) {
	f, expected := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {}), e2e.Tree{}
	for name, size := range map[string]int{"small.html": 20_000, "large.html": 9 << 20} {
		var body bytes.Buffer
		writer, err := gzip.NewWriterLevel(&body, gzip.NoCompression)
		require.NoError(t, err)
		_, err = writer.Write([]byte(e2e.GenerateContent(1, size)))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		f.Hosts[0].MustWriteFile(name, body.String())
		expected["moved-"+name] = body.String()
	}
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("for name in *.html; do mv $name moved-$name; done")
	require.NoError(t, f.SyncAndCompare(expected))
}

func TestObjectsFromBeforeVersioningAreServedOnSeaweedFS(t *testing.T) {
	large, report := e2e.GenerateContent(1, 9<<20), e2e.GenerateContent(2, 400_000)
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		runWithoutVersioning(f, func() {
			for name, body := range (e2e.Tree{"replaced": "old", "deleted": "old", "large": large, "report": report}) {
				f.PutObject(name, body)
			}
		})
		f.PutObject("replaced", "new")
		f.DeleteObject("deleted")
	})
	f.RunTool("import", f.Directory)
	require.NoError(t, f.CompareMounts(e2e.Tree{"replaced": "new", "large": large, "report": report}))
	f.RestartFirstGateway()
	file := f.Hosts[0].StartWrite("report", os.O_WRONLY, "edit")
	f.PutObject("report", "object")
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"replaced": "new", "large": large, "report": "object", "report.conflict": "edit" + report[4:]})
}

func TestRemovalOfAMarkerIsRefusedOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) { f.PutObject("full/doc", "body") })
	require.NoError(t, f.Hosts[0].Rename("full", "moved"))
	require.NoError(t, f.Hosts[0].Mkdir("moved/empty"))
	f.RunTool("sync", f.Directory)
	require.ErrorIs(t, f.Hosts[0].Rmdir("moved/empty"), syscall.ENOTSUP)
	require.ErrorIs(t, f.Hosts[0].Rename("moved", "full"), syscall.ENOTSUP)
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"moved/empty/": "", "moved/doc": "body"}))
}

func TestFileTakesTheNameOfAnEmptiedPrefixOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		f.PutObject("out/part", "body")
		f.DeleteObject("out/part")
	})
	f.Hosts[0].MustWriteFile("out", "file")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"out": "file"}))
}

func TestMarkerWhoseModeSeaweedFSHasDroppedIsPrivate(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.Hosts[0].RunScript("mkdir -m 755 parent")
	f.RunTool("sync", f.Directory)
	f.PutObjectWithUserMetadata("parent/private/", "", map[string]string{"file-permissions": "0040700"})
	f.RunTool("sync", f.Directory)
	f.PutObject("parent/private/doc", "body")
	f.PutObject("parent/implicit/doc", "body")
	f.RunTool("sync", f.Directory)
	modes := f.Hosts[0].RunScript("cd parent; stat -c %a private private/doc implicit implicit/doc")
	require.Equal(t, "700\n600\n755\n644", modes)

	f.Hosts[0].RunScript("chmod 750 parent/private")
	f.RunTool("sync", f.Directory)
	f.RestartFirstGateway()
	f.RunTool("sync", f.Directory)
	require.Equal(t, "750", f.Hosts[0].RunScript("stat -c %a parent/private"))
}

func TestPutSlowerThanItsRaceWindowKeepsTheSaveOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.RunTool("sync", f.Directory)
	for _, name := range []string{"slow", "sequential"} {
		f.Hosts[0].MustWriteFile(name, "file")
		f.WaitForObject(name, "file")
	}
	f.WaitForWriteAge("slow", 0)
	f.WaitForWriteAge("sequential", 0)
	f.PutObject("slow", buckettest.SlowBody)
	f.PutObject("sequential", "object")
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"slow": buckettest.SlowBody, "slow.conflict": "file", "sequential": "object"})
	f.RequireRetainedCopies(e2e.RetainedCopies{"sequential": {"file"}})
}
