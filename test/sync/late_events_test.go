package sync

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// runWithStalledFeed delivers the events of action after its end.
func runWithStalledFeed(f *e2e.Fixture, action func()) {
	f.Hosts[0].RunScript("ls")
	f.WaitForMeasuredFeed() // Until then, each lookup checks the bucket.
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	action()
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
}

func TestCreateStartsFromAPutWhoseEventIsLate(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	runWithStalledFeed(f, func() {
		for _, key := range []string{"log", "claim", "rewritten", "link"} {
			f.PutObject(key, "object;")
		}
		f.Hosts[0].RunScript("printf appended >> log; printf file > rewritten")
		_, err := f.Hosts[0].Open("claim", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		require.ErrorIs(t, err, syscall.EEXIST)
		f.Hosts[0].RequireFailure("ln log link", "File exists")
	})
	f.WaitForTree(e2e.Tree{"log": "object;appended", "claim": "object;", "rewritten": "file", "link": "object;"})
}

func TestRenameAndLinkStartFromADeleteWhoseEventIsLate(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("batch", "first")
	f.ImportObject("erased", "erased")
	runWithStalledFeed(f, func() {
		f.DeleteObject("batch")
		f.DeleteObject("erased")
		f.Hosts[0].RunScript("printf second > tmp; mv tmp batch")
		f.Hosts[0].RequireFailure("ln erased link", "No such file")
	})
	f.WaitForTree(e2e.Tree{"batch": "second"})
}

func TestCreateWaitsForTheRunningImportOfADeletedPut(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("document", "first")
	f.DeleteObject("document")
	f.WaitForTree(e2e.Tree{})
	f.WaitForMeasuredFeed()
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: []string{"ListObjectVersions"}})
	f.PutObject("document", "deleted")
	f.WaitForHeldRequests(true)
	f.DeleteObject("document")
	writeResult := make(chan error, 1)
	go func() { writeResult <- f.Hosts[0].WriteFile("document", []byte("file")) }()
	time.Sleep(time.Second / 2) // A create that starts after the release has the same result.
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, <-writeResult)
	f.WaitForQueuedEvents(0)
	f.WaitForTree(e2e.Tree{"document": "file"})
}

func TestExclusiveCreatesStartFromADeleteWhoseEventIsLate(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	for _, key := range []string{"lock", "link", "symlink", "directory", "kept"} {
		f.ImportObject(key, "object")
	}
	runWithStalledFeed(f, func() {
		for _, key := range []string{"lock", "link", "symlink", "directory"} {
			f.DeleteObject(key)
		}
		file := f.Hosts[0].StartWrite("lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL, "file")
		require.NoError(t, file.Close())
		f.Hosts[0].RunScript("link lock link; ln -sT lock symlink; mkdir directory; rm symlink; rmdir directory")
		_, err := f.Hosts[0].Open("kept", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		require.ErrorIs(t, err, syscall.EEXIST)
	})
	f.WaitForTree(e2e.Tree{"lock": "file", "link": "file", "kept": "object"})
}

// See journal/bugs/exclusive-create-of-a-deleted-key.md.
func TestKnownBugExclusiveCreateOfAnUntraceableCallerFailsUntilTheEventOfADelete(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	f.ImportObject("lock", "object")
	runWithStalledFeed(f, func() {
		f.DeleteObject("lock")
		_, err := f.Hosts[0].Open("lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		require.ErrorIs(t, err, syscall.EEXIST, "the known bug did not show")
	})
	f.WaitForTree(e2e.Tree{})
}

func TestWaitersForAnExportedLockFileDoNotEachWaitForTheBucket(t *testing.T) {
	const attemptCount = 500
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("lock", "object")
	runWithStalledFeed(f, func() {
		delay := control.Rule{
			Action: control.Delay, Delay: time.Second / 4, Operations: []string{"HeadObject"},
			KeyPrefix: f.Bucket.Prefix + "lock",
		}
		f.SetStoreFaults(control.Faults{Rules: []control.Rule{delay}})
		countRequests := f.StartRequestCounter("HeadObject")
		for range attemptCount {
			_, err := f.Hosts[0].Open("lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
			require.ErrorIs(t, err, syscall.EEXIST)
		}
		require.Less(t, countRequests(), attemptCount)
	})
}

func TestContendedLockFileOutsideTheBucketCostsNoRequest(t *testing.T) {
	const attemptCount = 500
	f := e2e.StartMinimalCluster(t)
	runWithStalledFeed(f, func() {
		f.Hosts[0].OpenFile("lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		countRequests := f.StartRequestCounter("HeadObject")
		for range attemptCount {
			_, err := f.Hosts[0].Open("lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
			require.ErrorIs(t, err, syscall.EEXIST)
		}
		require.Less(t, countRequests(), attemptCount)
	})
}

func TestFileWithAFailedCheckLosesToALaterPutAndDelete(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	runWithStalledFeed(f, func() {
		stalledFeed := control.FeedFaults{Stalled: true}
		failure := control.Rule{
			Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "document",
		}
		f.SetStoreFaults(control.Faults{Feed: stalledFeed, Rules: []control.Rule{failure}})
		file := f.Hosts[0].StartWrite("document", os.O_WRONLY|os.O_CREATE, "file")
		f.SetStoreFaults(control.Faults{Feed: stalledFeed})
		f.PutObject("document", "object")
		f.DeleteObject("document")
		require.NoError(t, file.Close())
	})
	f.WaitForTree(e2e.Tree{"document.conflict": "file"})
}

func TestFileLosesOnlyToAPutAndDeleteThatFollowItsCreation(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	runWithStalledFeed(f, func() {
		file := f.Hosts[0].StartWrite("later", os.O_WRONLY|os.O_CREATE, "file")
		for _, key := range []string{"earlier", "later"} {
			f.PutObject(key, "object")
			f.DeleteObject(key)
		}
		require.NoError(t, file.Close())
		f.Hosts[0].MustWriteFile("earlier", "file")
		f.WaitForObject("earlier", "file")
	})
	f.WaitForTree(e2e.Tree{"earlier": "file", "later.conflict": "file"})
}

// createDuringOutage returns the new file "document". It leaves the feed stalled, and the store with rules.
func createDuringOutage(f *e2e.Fixture, rules ...control.Rule) *fileagent.File {
	stalledFeed := control.FeedFaults{Stalled: true}
	outage := control.Rule{Action: control.Disconnect, AccessKeys: []string{f.Cluster.Gateways[0].AccessKey}}
	f.SetStoreFaults(control.Faults{Feed: stalledFeed, Rules: []control.Rule{outage}})
	f.WaitForClusterProblem("has no contact")
	opened := make(chan *fileagent.File, 1)
	go func() {
		file, err := f.Hosts[0].Open("document", os.O_WRONLY|os.O_CREATE)
		assert.NoError(f.T, err)
		opened <- file
	}()
	time.Sleep(time.Second / 2) // A create that starts after the outage has the same result.
	f.SetStoreFaults(control.Faults{Feed: stalledFeed, Rules: rules})
	file := <-opened
	require.NotNil(f.T, file)
	return file
}

func TestFileThatIsCreatedDuringAnOutageAndSavedTwiceLosesToALaterPutAndDelete(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	runWithStalledFeed(f, func() {
		file := createDuringOutage(f, control.Rule{
			Action: control.Throttle, Operations: []string{"PutObject"}, KeyPrefix: f.Bucket.Prefix + "document",
			AccessKeys: []string{f.Cluster.Gateways[0].AccessKey},
		})
		for _, part := range []string{"first ", "second"} {
			require.NoError(t, file.WriteAll([]byte(part)))
			require.NoError(t, file.Sync())
		}
		require.NoError(t, file.Close())
		f.PutObject("document", "object")
		f.DeleteObject("document")
	})
	f.WaitForTree(e2e.Tree{"document.conflict": "first second"})
}

func TestFileThatIsCreatedDuringAnOutageLosesToALaterPutAndDelete(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	runWithStalledFeed(f, func() {
		file := createDuringOutage(f)
		require.NoError(t, file.WriteAll([]byte("file")))
		f.PutObject("document", "object")
		f.DeleteObject("document")
		require.NoError(t, file.Close())
	})
	f.WaitForTree(e2e.Tree{"document.conflict": "file"})
}
