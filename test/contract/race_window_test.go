package contract

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// slowPutSize exceeds the buffers of a connection, so the store has begun such a PUT before its client pauses.
const slowPutSize = 20 << 20

// putSlowly runs duringPut between the start and the end of a PUT.
func putSlowly(f *e2e.Fixture, key, body string, duringPut func()) {
	f.T.Helper()
	_, err := f.Bucket.PutSlowly(f.T.Context(), key, []byte(body), duringPut)
	require.NoError(f.T, err)
}

func TestPutThatSpansDelayedExportKeepsTheSave(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=10s", "--export-delay=12s")
	f.Hosts[0].MustWriteFile("doc", "file")
	putSlowly(f, "doc", "object", func() { f.WaitForObject("doc", "file") })
	f.WaitForTree(e2e.Tree{"doc": "object", e2e.RetainedPrefix + "doc": "file"})
}

func TestPutThatSpansDirectoryMoveKeepsTheMovedFile(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir staging; printf file > staging/doc")
	f.RunTool("sync", f.Directory)
	object := e2e.GenerateContent(1, slowPutSize)
	putSlowly(f, "final/doc", object, func() {
		require.NoError(t, f.Hosts[0].Rename("staging", "final"))
		f.WaitForObject("final/doc", "file")
	})
	f.WaitForTree(e2e.Tree{"final/doc": object, e2e.RetainedPrefix + "final/doc": "file"})
}

func TestPutThatSpansInPlaceCopyKeepsTheSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	object := e2e.GenerateContent(1, slowPutSize)
	putSlowly(f, "doc", object, func() {
		f.Hosts[0].MustWriteFile("doc", "file")
		f.RunTool("sync", f.Directory)
		f.CopyInPlace("doc")
	})
	f.WaitForTree(e2e.Tree{"doc": object, e2e.RetainedPrefix + "doc": "file"})
}

func TestCopyOfMultipartExportWithinItsRaceWindowLeavesNoCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	saved := e2e.GenerateContent(1, 9<<20)
	edited := saved[:5<<20] + "edit" + saved[5<<20+4:]
	f.Hosts[0].MustWriteFile("copied", saved)
	f.Hosts[0].MustWriteFile("edited", saved)
	f.RunTool("sync", f.Directory)
	f.SendCopyInPlace("copied")
	f.PutObject("edited", edited)
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"copied": saved, "edited": edited})
	f.RequireRetainedCopies(e2e.RetainedCopies{"edited": {saved}})
}

func TestUploadThatBeginsDuringMultipartExportKeepsTheSave(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	saved := e2e.GenerateContent(1, 20<<20)
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"CompleteMultipartUpload"}, KeyPrefix: f.Bucket.Prefix,
	})
	f.Hosts[0].MustWriteFile("overlapping", saved)
	f.WaitForHeldRequests(true)
	_, err := f.Bucket.PutMultipart(t.Context(), "overlapping", []byte("object"), func() {
		f.SetStoreFaults(control.Faults{})
		f.Hosts[0].MustWriteFile("sequential", "file")
		f.Hosts[0].MustWriteFile("large", saved)
		f.RunTool("drain")
	})
	require.NoError(t, err)
	for _, key := range []string{"sequential", "large"} {
		_, err = f.Bucket.PutMultipart(t.Context(), key, []byte("object"), func() {})
		require.NoError(t, err)
	}
	f.WaitForTree(e2e.Tree{"overlapping": "object", "sequential": "object", "large": "object"})
	// The rank of an upload proves only that it began after the start of a multipart export.
	f.RequireRetainedCopies(e2e.RetainedCopies{"overlapping": {saved}, "large": {saved}})
}

func TestStepOfStoreClockDoesNotHideRacingPut(t *testing.T) {
	const raceWindow = 8 * time.Second
	f, clockDirectory := e2e.StartClusterWithSettableClocks(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: []string{fmt.Sprint("--race-window=", raceWindow)},
	})
	rules := []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.Bucket.Prefix}}
	f.WaitForMeasuredFeed()
	putSlowly(f, "doc", "object", func() {
		f.Hosts[0].MustWriteFile("doc", "file")
		f.WaitForObject("doc", "file")
		f.SetStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{Stalled: true}})
		require.NoError(t, testbuild.SetClockOffset(clockDirectory, f.Cluster.Stores[0].PID(), time.Minute))
	})
	time.Sleep(raceWindow) // The import must follow the window on the gateway's clock too.
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"doc": "object", e2e.RetainedPrefix + "doc": "file"})
}

func TestPutThatTakesLongerThanAnyExportKeepsTheSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	putSlowly(f, "doc", "object", func() {
		f.Hosts[0].MustWriteFile("doc", "file")
		f.WaitForWriteAge("doc", 11*time.Second)
	})
	f.WaitForTree(e2e.Tree{"doc": "object", e2e.RetainedPrefix + "doc": "file"})
}

func TestRaceWindowGrowsWithTheSizeOfThePut(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=1s", "--race-window-per-mib=10s")
	f.Hosts[0].RunScript("printf file | tee small > large")
	f.WaitForWriteAge("small", 4*time.Second)
	object := e2e.GenerateContent(1, 9<<20)
	f.PutObject("small", "object")
	f.PutObject("large", object)
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"small": "object", "large": object}))
	f.RequireRetainedCopies(e2e.RetainedCopies{"large": {"file"}})
}

func TestRaceWindowRestartsWithTheGateway(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=1s", "--race-window-per-mib=100ms")
	f.Hosts[0].MustWriteFile("saved", "file")
	f.ImportObject("imported", "object")
	f.RunTool("sync", f.Directory)
	f.RestartFirstGateway()
	f.RunTool("sync", f.Directory)
	time.Sleep(10 * time.Second) // The window is 1.9 s, and the store's clock has a resolution of 1 s.
	object := e2e.GenerateContent(1, 9<<20)
	f.PutObject("saved", object)
	f.Hosts[0].RunScript("printf file > imported")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"saved": object, "imported": "file"}))
	f.RequireRetainedCopies(e2e.RetainedCopies{})
}

func TestExportSendsNoFurtherRequestForItsKey(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=1s")
	f.WaitForMeasuredFeed()
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForObject("doc", "file")
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: []string{"HeadObject"},
		KeyPrefix: f.Bucket.Prefix + "doc"})
	time.Sleep(4 * time.Second)
	require.Zero(t, f.GetStoreStatistics().HeldRequests)
}

func TestDrainExportsTheCopiesOfRacesWithLateEvents(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=5s")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{MinDelay: 10 * time.Second, MaxDelay: 10 * time.Second}})
	_, err := f.Bucket.PutMultipart(t.Context(), "uploaded", []byte("object"), func() {
		f.Hosts[0].MustWriteFile("uploaded", "file")
		f.WaitForObject("uploaded", "file")
	})
	require.NoError(t, err)
	object := e2e.GenerateContent(1, slowPutSize)
	putSlowly(f, "put", object, func() {
		f.Hosts[0].MustWriteFile("put", "file")
		f.WaitForObject("put", "file")
	})
	f.RunTool("drain")
	require.NoError(t, f.CompareBucket(e2e.Tree{"uploaded": "file", "uploaded.conflict": "object", "put": object,
		e2e.RetainedPrefix + "put": "file"}))
}
