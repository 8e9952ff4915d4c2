package known

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugOneHostTakesTheWholeExportBacklog(t *testing.T) {
	f := e2e.FillLargeFileBacklog(t, 2)
	result := make(chan error, 1)
	go func() { result <- e2e.SaveLargeFile(f.Hosts[1], "other") }()
	var violation error
	select {
	case violation = <-result:
	case <-time.After(5 * time.Second):
		violation = errors.New("the first save of another host has waited for 5 s")
		f.Cluster.Hosts[1].Kill()
		violation = errors.Join(violation, <-result)
	}
	devclustertest.LogViolation(t, "K27", violation) // On a slow machine the backlog can still have room.
}

func TestKnownBugMoveOfALargeDirectoryOutlastsTheConvergenceLimit(t *testing.T) {
	const fileCount, largeFileCount, prefixWriteRate = 50, 3_000_000, 3500 // That is the initial rate of Amazon S3.
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].RunScript(fmt.Sprintf("mkdir old; echo body | tee old/{1..%d}", fileCount))
	f.RunTool("sync", f.Directory)
	countCopies, countPuts := f.StartRequestCounter("CopyObject"), f.StartRequestCounter("PutObject")
	f.Hosts[0].RunScript("mv old new")
	f.RunTool("sync", f.Directory)
	var violation error
	writeCount := countCopies() + countPuts()
	if duration := time.Duration(writeCount*largeFileCount/fileCount/prefixWriteRate) * time.Second; duration >
		e2e.ConditionTimeout {
		violation = fmt.Errorf("%d files took %d writes, so %d would take %v at %d writes/s", fileCount, writeCount,
			largeFileCount, duration, prefixWriteRate)
	}
	devclustertest.ExpectViolation(t, "K12", violation)
}
