package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// slowPutSize exceeds the buffers of a connection, so the store has begun such a PUT before its client pauses.
const slowPutSize = 20 << 20

// putSlowly runs duringPut between the start and the end of a PUT.
func (f *fixture) putSlowly(key, body string, duringPut func()) {
	f.t.Helper()
	_, err := f.bucket.PutSlowly(f.t.Context(), key, []byte(body), duringPut)
	require.NoError(f.t, err)
}

// copyInPlace is sendCopyInPlace, and waits for the import.
func (f *fixture) copyInPlace(key string) {
	f.t.Helper()
	f.sendCopyInPlace(key)
	f.runTool("sync", f.directory+"/"+key)
}

// sendCopyInPlace replaces the user metadata of key, as a scanner does.
func (f *fixture) sendCopyInPlace(key string) {
	f.t.Helper()
	require.NoError(f.t, f.bucket.CopyInPlace(f.t.Context(), key))
}

func TestPutThatSpansDelayedExportKeepsTheSave(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=10s", "--export-delay=12s")
	f.hosts[0].writeFile("doc", "file")
	f.putSlowly("doc", "object", func() { f.waitForObject("doc", "file") })
	f.waitForTree(tree{"doc": "object", retainedPrefix + "doc": "file"})
}

func TestPutThatSpansDirectoryMoveKeepsTheMovedFile(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir staging; printf file > staging/doc")
	f.runTool("sync", f.directory)
	object := generateContent(1, slowPutSize)
	f.putSlowly("final/doc", object, func() {
		require.NoError(t, f.hosts[0].Rename("staging", "final"))
		f.waitForObject("final/doc", "file")
	})
	f.waitForTree(tree{"final/doc": object, retainedPrefix + "final/doc": "file"})
}

func TestPutThatSpansInPlaceCopyKeepsTheSave(t *testing.T) {
	f := useSharedCluster(t)
	object := generateContent(1, slowPutSize)
	f.putSlowly("doc", object, func() {
		f.hosts[0].writeFile("doc", "file")
		f.runTool("sync", f.directory)
		f.copyInPlace("doc")
	})
	f.waitForTree(tree{"doc": object, retainedPrefix + "doc": "file"})
}

func TestCopyOfMultipartExportWithinItsRaceWindowLeavesNoCopy(t *testing.T) {
	f := useSharedCluster(t)
	saved := generateContent(1, 9<<20)
	edited := saved[:5<<20] + "edit" + saved[5<<20+4:]
	f.hosts[0].writeFile("copied", saved)
	f.hosts[0].writeFile("edited", saved)
	f.runTool("sync", f.directory)
	f.sendCopyInPlace("copied")
	f.putObject("edited", edited)
	f.runTool("sync", f.directory)
	f.waitForTree(tree{"copied": saved, "edited": edited})
	f.requireRetainedCopies(retainedCopies{"edited": {saved}})
}

func TestUploadThatBeginsDuringMultipartExportKeepsTheSave(t *testing.T) {
	f := startMinimalCluster(t)
	saved := generateContent(1, 20<<20)
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"CompleteMultipartUpload"}, KeyPrefix: f.bucket.Prefix})
	f.hosts[0].writeFile("overlapping", saved)
	f.waitForHeldRequests(true)
	_, err := f.bucket.PutMultipart(t.Context(), "overlapping", []byte("object"), func() {
		f.setStoreFaults(control.Faults{})
		f.hosts[0].writeFile("sequential", "file")
		f.hosts[0].writeFile("large", saved)
		f.runTool("drain")
	})
	require.NoError(t, err)
	for _, key := range []string{"sequential", "large"} {
		_, err = f.bucket.PutMultipart(t.Context(), key, []byte("object"), func() {})
		require.NoError(t, err)
	}
	f.waitForTree(tree{"overlapping": "object", "sequential": "object", "large": "object"})
	// The rank of an upload proves only that it began after the start of a multipart export.
	f.requireRetainedCopies(retainedCopies{"overlapping": {saved}, "large": {saved}})
}

// startClusterWithSettableClocks returns the directory for testbuild.SetClockOffset.
func startClusterWithSettableClocks(t *testing.T, config devcluster.Config) (f *fixture, clockDirectory string) {
	clockDirectory, config.Binary = t.TempDir(), os.Getenv("DUPLEXFS_TEST_BINARY")
	if config.Binary == "" {
		config.Binary = filepath.Join(t.TempDir(), "duplexfs")
		require.NoError(t, testbuild.BuildPackage(t.Context(), "duplexfs.dev/duplexfs/cmd/duplexfs", config.Binary))
	}
	config.Hosts, config.GatewayArgs, config.Env = 1, append(config.GatewayArgs, longLease...), []string{testbuild.ClockVariable + "=" + clockDirectory}
	return startPrivateCluster(t, config), clockDirectory
}

func TestStepOfStoreClockDoesNotHideRacingPut(t *testing.T) {
	const raceWindow = 8 * time.Second
	f, clockDirectory := startClusterWithSettableClocks(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: []string{fmt.Sprint("--race-window=", raceWindow)}})
	rules := []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.bucket.Prefix}}
	f.waitForMeasuredFeed()
	f.putSlowly("doc", "object", func() {
		f.hosts[0].writeFile("doc", "file")
		f.waitForObject("doc", "file")
		f.setStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{Stalled: true}})
		require.NoError(t, testbuild.SetClockOffset(clockDirectory, f.cluster.Stores[0].PID(), time.Minute))
	})
	time.Sleep(raceWindow) // The import must follow the window on the gateway's clock too.
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"doc": "object", retainedPrefix + "doc": "file"})
}

func TestPutThatTakesLongerThanAnyExportKeepsTheSave(t *testing.T) {
	f := useSharedCluster(t)
	f.putSlowly("doc", "object", func() {
		f.hosts[0].writeFile("doc", "file")
		f.waitForWriteAge("doc", 11*time.Second)
	})
	f.waitForTree(tree{"doc": "object", retainedPrefix + "doc": "file"})
}

func TestRaceWindowGrowsWithTheSizeOfThePut(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=1s", "--race-window-per-mib=10s")
	f.hosts[0].runScript("printf file | tee small > large")
	f.waitForWriteAge("small", 4*time.Second)
	object := generateContent(1, 9<<20)
	f.putObject("small", "object")
	f.putObject("large", object)
	require.NoError(t, f.syncAndCompare(tree{"small": "object", "large": object}))
	f.requireRetainedCopies(retainedCopies{"large": {"file"}})
}

func TestRaceWindowRestartsWithTheGateway(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=1s", "--race-window-per-mib=100ms")
	f.hosts[0].writeFile("saved", "file")
	f.importObject("imported", "object")
	f.runTool("sync", f.directory)
	f.restartFirstGateway()
	f.runTool("sync", f.directory)
	time.Sleep(10 * time.Second) // The window is 1.9 s, and the store's clock has a resolution of 1 s.
	object := generateContent(1, 9<<20)
	f.putObject("saved", object)
	f.hosts[0].runScript("printf file > imported")
	require.NoError(t, f.syncAndCompare(tree{"saved": object, "imported": "file"}))
	f.requireRetainedCopies(retainedCopies{})
}

func TestExportSendsNoFurtherRequestForItsKey(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=1s")
	f.waitForMeasuredFeed()
	f.hosts[0].writeFile("doc", "file")
	f.waitForObject("doc", "file")
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"HeadObject"},
		KeyPrefix: f.bucket.Prefix + "doc"})
	time.Sleep(4 * time.Second)
	require.Zero(t, f.getStoreStatistics().HeldRequests)
}

func TestDrainExportsTheCopiesOfRacesWithLateEvents(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=5s")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{MinDelay: 10 * time.Second, MaxDelay: 10 * time.Second}})
	_, err := f.bucket.PutMultipart(t.Context(), "uploaded", []byte("object"), func() {
		f.hosts[0].writeFile("uploaded", "file")
		f.waitForObject("uploaded", "file")
	})
	require.NoError(t, err)
	object := generateContent(1, slowPutSize)
	f.putSlowly("put", object, func() {
		f.hosts[0].writeFile("put", "file")
		f.waitForObject("put", "file")
	})
	f.runTool("drain")
	require.NoError(t, f.compareBucket(tree{"uploaded": "file", "uploaded.conflict": "object", "put": object,
		retainedPrefix + "put": "file"}))
}
