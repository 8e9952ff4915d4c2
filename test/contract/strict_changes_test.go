package contract

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStrictSaveIsInBucketUnderEachHardLink(t *testing.T) {
	f := startStrictCluster(t)
	f.Hosts[0].RunScript("printf base > doc; ln doc link")
	f.Hosts[0].MustWriteFile("doc", "edit")
	require.NoError(t, f.CompareBucket(e2e.Tree{"doc": "edit", "link": "edit"}))
}

func TestStrictCloseWaitsForTheExportOfAnAppendThatTheTimerSaved(t *testing.T) {
	f := startStrictCluster(t)
	f.Hosts[0].MustWriteFile("log", "first")
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix})
	file := f.Hosts[0].OpenFile("log", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, file.WriteRange(5, []byte(" second")))
	f.WaitForHeldRequests(true)
	result := make(chan error, 1)
	go func() { result <- file.Close() }()
	require.Never(t, func() bool {
		return len(result) > 0
	}, time.Second, e2e.PollInterval, "close returned while the store held the export")
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, <-result)
	require.NoError(t, f.CompareBucket(e2e.Tree{"log": "first second"}))
}

func TestStrictListingShowsRefilledPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 5 {
		f.PutObject("prefix/key", "body")
		require.NoError(t, f.CompareMounts(e2e.Tree{"prefix/key": "body"}))
		f.DeleteObject("prefix/key")
		require.NoError(t, f.CompareMounts(e2e.Tree{}))
	}
}

func TestStrictRemovalOfDirectoryChecksTheBucket(t *testing.T) {
	f := startStrictCluster(t)
	f.Hosts[0].RunScript("mkdir source removed replaced")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("removed/key", "body")
	require.ErrorIs(t, f.Hosts[0].Rmdir("removed"), syscall.ENOTEMPTY)
	f.PutObject("replaced/key", "body")
	_, err := f.Hosts[0].TryScript("mv -T source replaced")
	require.ErrorContains(t, err, "not empty")
	f.DeleteObject("removed/key")
	require.NoError(t, f.Hosts[0].Rmdir("removed"))
}

func TestStrictDirectoryChangesAreInBucketOnReturn(t *testing.T) {
	f := startStrictCluster(t)
	f.PutObject("implicit/directory/key", "body")
	f.ApplyToGateways(control.Rule{
		Action: control.Delay, Delay: 300 * time.Millisecond, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix,
	})
	for _, step := range []struct {
		script   string
		expected e2e.Tree
	}{
		{"mv implicit/directory moved", e2e.Tree{"implicit/": "", "moved/key": "body"}},
		{"rm moved/key", e2e.Tree{"implicit/": "", "moved/": ""}},
		{"mkdir moved/empty; mv -T moved implicit", e2e.Tree{"implicit/empty/": ""}},
		{"rmdir implicit/empty implicit", e2e.Tree{}},
	} {
		f.Hosts[0].RunScript(step.script)
		require.NoError(t, f.CompareBucket(step.expected), step.script)
	}
}

func TestStrictLookupShowsEmptiedAndRefilledPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 5 {
		f.PutObject("outer/inner/key", "body")
		f.Hosts[0].RequireContent("outer/inner/key", "body")
		f.DeleteObject("outer/inner/key")
		f.Hosts[0].RunScript("test ! -e outer/inner && test ! -e outer")
	}
}
