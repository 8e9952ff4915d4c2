package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func startStrictCluster(t *testing.T) *fixture {
	return startPrivateCluster(t, devcluster.Config{
		Hosts: 1, Stores: 1, MountArgs: []string{"--consistency=strict"}, GatewayArgs: append([]string{"--export-delay=20s"}, longLease...),
	})
}

func TestStrictListingShowsEachObjectChange(t *testing.T) {
	f := startStrictCluster(t)
	for round := range 10 {
		key := fmt.Sprint("key", round)
		f.putObject(key, "body")
		paths, err := f.hosts[0].ListTree(".")
		require.NoError(t, err)
		require.Equal(t, []string{key}, paths)
		f.deleteObject(key)
	}
	f.putObject("prefix/key", "body")
	require.NoError(t, f.compareMounts(tree{"prefix/key": "body"}))
}

func TestStrictChangeIsInBucketWhenItReturns(t *testing.T) {
	f := startStrictCluster(t)
	for _, step := range []struct {
		script   string
		expected tree
	}{
		{"echo -n body > a", tree{"a": "body"}},
		{"mv a b", tree{"b": "body"}},
		{"mkdir d", tree{"b": "body", "d/": ""}},
		{"mkdir d/e; mv b d/e/", tree{"d/e/b": "body"}},
		{"mv d moved", tree{"moved/e/b": "body"}},
		{"rm moved/e/b", tree{"moved/e/": ""}},
		{"rmdir -p moved/e", tree{}},
		{"ln -s target symlink", tree{"symlink": "target"}},
	} {
		f.hosts[0].runScript(step.script)
		require.NoError(t, f.compareBucket(step.expected), step.script)
	}
	f.hosts[0].runScript("mkdir directory; echo body > file")
	for _, mode := range []string{"700", "750", "770"} {
		for key, fileType := range map[string]string{"directory/": "0040", "file": "0100"} {
			f.hosts[0].runScript("chmod " + mode + " " + key)
			require.Equal(t, fileType+mode, f.headObject(key).Metadata["file-permissions"])
		}
	}
}

func TestStrictEmptyFileIsInBucketAfterItsLastClose(t *testing.T) {
	f := startStrictCluster(t)
	expected := tree{}
	for name, script := range map[string]string{
		"touched":    "touch touched",
		"redirected": ": > redirected",
		"inherited":  "{ /bin/true; /bin/true; } > inherited",
		"truncated":  "echo old > truncated; : > truncated",
	} {
		f.hosts[0].runScript(script)
		expected[name] = ""
		require.NoError(t, f.compareBucket(expected), script)
	}
	f.hosts[0].runScript("/bin/echo -n body > output; { /bin/true; /bin/echo -n body; } > group")
	versions := f.readAllVersions()
	require.Equal(t, []string{"body", "body"}, append(versions["output"], versions["group"]...))
}

func TestHostSynchronizesWithinItsPrefix(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--export-delay=20s"}, longLease...)})
	host, err := f.cluster.AddRestrictedHost(t.Context(), pki.Identity{Prefix: f.directory + "/"})
	require.NoError(t, err)
	command := fmt.Sprintf("%s sync --gateways %s --tls-dir %s ", f.cluster.Config.Binary, f.cluster.Gateways[0].Address, host.TLSDirectory)
	f.hosts[0].runScript("echo -n body > " + host.MountPath + "/doc; " + command + host.MountPath)
	require.NoError(t, f.compareBucket(tree{"doc": "body"}))
	for _, path := range []string{"/", "/" + f.directory + "-other"} {
		_, err := f.hosts[0].tryScript(command + path)
		require.ErrorContains(t, err, "is limited to prefix")
	}
}
