package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugOneHostTakesTheWholeExportBacklog(t *testing.T) {
	f := fillLargeFileBacklog(t, 2)
	result := make(chan error, 1)
	go func() { result <- saveLargeFile(f.hosts[1], "other") }()
	var violation error
	select {
	case violation = <-result:
	case <-time.After(5 * time.Second):
		violation = errors.New("the first save of another host has waited for 5 s")
		f.cluster.Hosts[1].Kill()
		violation = errors.Join(violation, <-result)
	}
	devclustertest.LogViolation(t, "K27", violation) // On a slow machine the backlog can still have room.
}

func TestKnownBugMoveOfALargeDirectoryOutlastsTheConvergenceLimit(t *testing.T) {
	const fileCount, largeFileCount, prefixWriteRate = 50, 3_000_000, 3500 // That is the initial rate of Amazon S3.
	f := startMinimalCluster(t)
	f.hosts[0].runScript(fmt.Sprintf("mkdir old; echo body | tee old/{1..%d}", fileCount))
	f.runTool("sync", f.directory)
	countCopies, countPuts := f.startRequestCounter("CopyObject"), f.startRequestCounter("PutObject")
	f.hosts[0].runScript("mv old new")
	f.runTool("sync", f.directory)
	var violation error
	writeCount := countCopies() + countPuts()
	if duration := time.Duration(writeCount*largeFileCount/fileCount/prefixWriteRate) * time.Second; duration > conditionTimeout {
		violation = fmt.Errorf("%d files took %d writes, so %d would take %v at %d writes/s", fileCount, writeCount, largeFileCount, duration, prefixWriteRate)
	}
	devclustertest.ExpectViolation(t, "K12", violation)
}
