package contract

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func startStrictCluster(t *testing.T) *e2e.Fixture {
	return e2e.StartPrivateCluster(t, devcluster.Config{
		Hosts: 1, Stores: 1, MountArgs: []string{"--consistency=strict"},
		GatewayArgs: append([]string{"--export-delay=20s"}, e2e.LongLease...),
	})
}

func TestStrictListingShowsEachObjectChange(t *testing.T) {
	f := startStrictCluster(t)
	for round := range 10 {
		key := fmt.Sprint("key", round)
		f.PutObject(key, "body")
		paths, err := f.Hosts[0].ListTree(".")
		require.NoError(t, err)
		require.Equal(t, []string{key}, paths)
		f.DeleteObject(key)
	}
	f.PutObject("prefix/key", "body")
	require.NoError(t, f.CompareMounts(e2e.Tree{"prefix/key": "body"}))
}

func TestStrictChangeIsInBucketWhenItReturns(t *testing.T) {
	f := startStrictCluster(t)
	for _, step := range []struct {
		script   string
		expected e2e.Tree
	}{
		{"echo -n body > a", e2e.Tree{"a": "body"}},
		{"mv a b", e2e.Tree{"b": "body"}},
		{"mkdir d", e2e.Tree{"b": "body", "d/": ""}},
		{"mkdir d/e; mv b d/e/", e2e.Tree{"d/e/b": "body"}},
		{"mv d moved", e2e.Tree{"moved/e/b": "body"}},
		{"rm moved/e/b", e2e.Tree{"moved/e/": ""}},
		{"rmdir -p moved/e", e2e.Tree{}},
		{"ln -s target symlink", e2e.Tree{"symlink": "target"}},
	} {
		f.Hosts[0].RunScript(step.script)
		require.NoError(t, f.CompareBucket(step.expected), step.script)
	}
	f.Hosts[0].RunScript("mkdir directory; echo body > file")
	for _, mode := range []string{"700", "750", "770"} {
		for key, fileType := range map[string]string{"directory/": "0040", "file": "0100"} {
			f.Hosts[0].RunScript("chmod " + mode + " " + key)
			require.Equal(t, fileType+mode, f.HeadObject(key).Metadata["file-permissions"])
		}
	}
}

func TestStrictEmptyFileIsInBucketAfterItsLastClose(t *testing.T) {
	f := startStrictCluster(t)
	expected := e2e.Tree{}
	for name, script := range map[string]string{
		"touched":    "touch touched",
		"redirected": ": > redirected",
		"inherited":  "{ /bin/true; /bin/true; } > inherited",
		"truncated":  "echo old > truncated; : > truncated",
	} {
		f.Hosts[0].RunScript(script)
		expected[name] = ""
		require.NoError(t, f.CompareBucket(expected), script)
	}
	f.Hosts[0].RunScript("/bin/echo -n body > output; { /bin/true; /bin/echo -n body; } > group")
	versions := f.ReadAllVersions()
	require.Equal(t, []string{"body", "body"}, append(versions["output"], versions["group"]...))
}

func TestHostSynchronizesWithinItsPrefix(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--export-delay=20s"}, e2e.LongLease...),
	})
	host, err := f.Cluster.AddRestrictedHost(t.Context(), pki.Identity{Prefix: f.Directory + "/"})
	require.NoError(t, err)
	command := fmt.Sprintf("%s sync --gateways %s --tls-dir %s ", f.Cluster.Config.Binary, f.Cluster.Gateways[0].Address,
		host.TLSDirectory)
	f.Hosts[0].RunScript("echo -n body > " + host.MountPath + "/doc; " + command + host.MountPath)
	require.NoError(t, f.CompareBucket(e2e.Tree{"doc": "body"}))
	for _, path := range []string{"/", "/" + f.Directory + "-other"} {
		_, err := f.Hosts[0].TryScript(command + path)
		require.ErrorContains(t, err, "is limited to prefix")
	}
}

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

func TestStrictLookupOmitsATreeOfEmptiedPrefixes(t *testing.T) {
	f := startStrictCluster(t)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 3 {
		f.PutObject("outer/middle/inner/key", "body")
		f.Hosts[0].RequireContent("outer/middle/inner/key", "body")
		f.DeleteObject("outer/middle/inner/key")
		f.Hosts[0].RunScript("test ! -e outer")
	}
}

func TestStrictLookupOfAnAbsentNameWaitsForTheExportOfItsRemoval(t *testing.T) {
	f := startStrictCluster(t)
	host, err := f.Cluster.AddHost(t.Context(), "--consistency=standard")
	require.NoError(t, err)
	standard := f.StartProcessOnMount(host.MountPath)
	f.Hosts[0].RunScript("mkdir directory; printf body | tee kept removed directory/key")
	f.ApplyToGateways(control.Rule{
		Action: control.Delay, Delay: 300 * time.Millisecond, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix,
	})
	standard.RunScript("rm removed")
	f.Hosts[0].RunScript("test ! -e removed")
	require.NoError(t, f.CompareBucket(e2e.Tree{"kept": "body", "directory/key": "body"}))
	standard.RunScript("rm -r directory")
	f.Hosts[0].RunScript("test ! -e directory")
	require.NoError(t, f.CompareBucket(e2e.Tree{"kept": "body"}))
}

func TestStrictListingOmitsEmptiedPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.Hosts[0].RunScript("mkdir explicit")
	for _, key := range []string{"a/key", "b/key", "c/d/e/key", "a/key"} {
		f.PutObject(key, "body")
		require.NoError(t, f.CompareMounts(e2e.Tree{"explicit/": "", key: "body"}))
		f.DeleteObject(key)
		require.Equal(t, "explicit", f.Hosts[0].RunScript("ls"))
	}
}

func TestStrictTruncationThroughDescriptorIsInBucketAfterClose(t *testing.T) {
	f := startStrictCluster(t)
	for _, size := range []int64{0, 2, 0} {
		f.Hosts[0].MustWriteFile("doc", "body")
		file := f.Hosts[0].OpenFile("doc", os.O_WRONLY)
		require.NoError(t, errors.Join(file.Truncate(size), file.Close()))
		require.NoError(t, f.CompareBucket(e2e.Tree{"doc": "body"[:size]}))
	}
}

func TestStrictReaderWaitsForAFileThatHasReturnedToItsKey(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--export-delay=20s"}, e2e.LongLease...),
	})
	host, err := f.Cluster.AddHost(t.Context(), "--consistency=strict")
	require.NoError(t, err)
	strict := f.StartProcessOnMount(host.MountPath)
	for _, step := range []struct{ script, expected string }{
		{"printf original > doc", "original"},
		{"mv doc backup; printf rejected > doc", "rejected"},
		{"mv backup doc", "original"},
	} {
		f.Hosts[0].RunScript(step.script)
		strict.RequireContent("doc", step.expected)
		body, err := f.Bucket.GetObject(t.Context(), "doc", "")
		require.NoError(t, err)
		require.Equal(t, step.expected, string(body))
	}
}

func TestStrictRenameOfADirectoryMovesItsCurrentObjects(t *testing.T) {
	f := startStrictCluster(t)
	f.PutObject("open/inner/claim", "first")
	require.NoError(t, f.CompareMounts(e2e.Tree{"open/inner/claim": "first"}))
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("open/inner/claim", "second")
	f.PutObject("open/inner/added", "added")
	require.NoError(t, f.Hosts[0].Rename("open", "closed"))
	require.NoError(t, f.CompareBucket(e2e.Tree{"closed/inner/claim": "second", "closed/inner/added": "added"}))
}
