package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugNewClusterRepeatsAResolvedConflict(t *testing.T) {
	f := startSmallCluster(t)
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("object"), func() {
		f.hosts[0].writeFile("doc", "file")
		f.waitForObject("doc", "file")
	})
	require.NoError(t, err)
	f.waitForTree(tree{"doc": "file", "doc.conflict": "object"})
	f.hosts[0].runScript("rm doc.conflict-*")
	f.runTool("drain")
	f.cluster = f.startSuccessorCluster()
	f.hosts[0].runScript("echo more >> doc")
	f.runTool("sync", f.directory)
	f.runTool("sync", f.directory)
	devclustertest.LogViolation(t, "objects/13", compareContent("doc", []byte(f.hosts[0].runScript("ls"))))
}
