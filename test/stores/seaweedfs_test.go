package stores

import (
	"bytes"
	"compress/gzip"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
