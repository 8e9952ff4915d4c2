package known

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugNewClusterRepeatsAResolvedConflict(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("object"), func() {
		f.Hosts[0].MustWriteFile("doc", "file")
		f.WaitForObject("doc", "file")
	})
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"doc": "file", "doc.conflict": "object"})
	f.Hosts[0].RunScript("rm doc.conflict-*")
	f.RunTool("drain")
	f.Cluster = f.StartSuccessorCluster()
	f.Hosts[0].RunScript("echo more >> doc")
	f.RunTool("sync", f.Directory)
	f.RunTool("sync", f.Directory)
	devclustertest.LogViolation(t, "objects/13", e2e.CompareContent("doc", []byte(f.Hosts[0].RunScript("ls"))))
}
