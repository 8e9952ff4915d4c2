package test

import (
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestPutSlowerThanItsRaceWindowKeepsTheSaveOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.runTool("sync", f.directory)
	for _, name := range []string{"slow", "sequential"} {
		f.hosts[0].writeFile(name, "file")
		f.waitForObject(name, "file")
	}
	f.waitForConfirmedAge("slow", 2100*time.Millisecond)
	f.waitForConfirmedAge("sequential", 2100*time.Millisecond)
	f.putObject("slow", buckettest.SlowBody)
	f.putObject("sequential", "object")
	f.runTool("sync", f.directory)
	f.waitForTree(tree{"slow": buckettest.SlowBody, "slow.conflict": "file", "sequential": "object"})
}
