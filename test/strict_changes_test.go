package test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestStrictSaveIsInBucketUnderEachHardLink(t *testing.T) {
	f := startStrictCluster(t)
	f.hosts[0].runScript("printf base > doc; ln doc link")
	f.hosts[0].writeFile("doc", "edit")
	require.NoError(t, f.compareBucket(tree{"doc": "edit", "link": "edit"}))
}

func TestStrictCloseWaitsForTheExportOfAnAppendThatTheTimerSaved(t *testing.T) {
	f := startStrictCluster(t)
	f.hosts[0].writeFile("log", "first")
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: writeOperations, KeyPrefix: f.bucket.Prefix})
	file := f.hosts[0].openFile("log", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, file.WriteRange(5, []byte(" second")))
	f.waitForHeldRequests(true)
	result := make(chan error, 1)
	go func() { result <- file.Close() }()
	require.Never(t, func() bool { return len(result) > 0 }, time.Second, pollInterval, "close returned while the store held the export")
	f.setStoreFaults(control.Faults{})
	require.NoError(t, <-result)
	require.NoError(t, f.compareBucket(tree{"log": "first second"}))
}

func TestStrictListingShowsRefilledPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 5 {
		f.putObject("prefix/key", "body")
		require.NoError(t, f.compareMounts(tree{"prefix/key": "body"}))
		f.deleteObject("prefix/key")
		require.NoError(t, f.compareMounts(tree{}))
	}
}

func TestStrictRemovalOfDirectoryChecksTheBucket(t *testing.T) {
	f := startStrictCluster(t)
	f.hosts[0].runScript("mkdir source removed replaced")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.putObject("removed/key", "body")
	require.ErrorIs(t, f.hosts[0].Rmdir("removed"), syscall.ENOTEMPTY)
	f.putObject("replaced/key", "body")
	_, err := f.hosts[0].tryScript("mv -T source replaced")
	require.ErrorContains(t, err, "not empty")
	f.deleteObject("removed/key")
	require.NoError(t, f.hosts[0].Rmdir("removed"))
}

func TestStrictDirectoryChangesAreInBucketOnReturn(t *testing.T) {
	f := startStrictCluster(t)
	f.putObject("implicit/directory/key", "body")
	f.applyToGateways(control.Rule{Action: control.Delay, Delay: 300 * time.Millisecond, Operations: writeOperations, KeyPrefix: f.bucket.Prefix})
	for _, step := range []struct {
		script   string
		expected tree
	}{
		{"mv implicit/directory moved", tree{"implicit/": "", "moved/key": "body"}},
		{"rm moved/key", tree{"implicit/": "", "moved/": ""}},
		{"mkdir moved/empty; mv -T moved implicit", tree{"implicit/empty/": ""}},
		{"rmdir implicit/empty implicit", tree{}},
	} {
		f.hosts[0].runScript(step.script)
		require.NoError(t, f.compareBucket(step.expected), step.script)
	}
}

func TestStrictLookupShowsEmptiedAndRefilledPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 5 {
		f.putObject("outer/inner/key", "body")
		f.hosts[0].requireContent("outer/inner/key", "body")
		f.deleteObject("outer/inner/key")
		f.hosts[0].runScript("test ! -e outer/inner && test ! -e outer")
	}
}
