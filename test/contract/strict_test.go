package contract

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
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
