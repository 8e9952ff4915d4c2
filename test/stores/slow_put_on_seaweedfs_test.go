package stores

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/buckettest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
