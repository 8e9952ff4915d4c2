package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestPutSlowerThanItsRaceWindowKeepsTheSaveOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.runTool("sync", f.directory)
	for _, name := range []string{"slow", "sequential"} {
		f.hosts[0].writeFile(name, "file")
		f.waitForObject(name, "file")
	}
	f.waitForWriteAge("slow", 0)
	f.waitForWriteAge("sequential", 0)
	f.putObject("slow", buckettest.SlowBody)
	f.putObject("sequential", "object")
	f.runTool("sync", f.directory)
	f.waitForTree(tree{"slow": buckettest.SlowBody, "slow.conflict": "file", "sequential": "object"})
	f.requireRetainedCopies(retainedCopies{"sequential": {"file"}})
}
