package test

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestBrieflyUnreadableObjectsGetTheirAttributes(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	f.hosts[0].runScript("mkdir -p d/existing; printf old > d/public; printf old > d/private; chmod 640 d/private")
	f.runTool("sync", f.directory)
	expiredVersion := *f.headObject("d/private").VersionId
	f.applyToGateways(control.Rule{Action: control.Deny, Operations: []string{"HeadObject", "GetObject"}, KeyPrefix: f.bucket.Prefix + "d/"})
	putWithMode := func(key, body, mode string) {
		f.putObjectWithUserMetadata(key, body, map[string]string{"file-permissions": mode, "file-owner": "1001", "file-group": "2000"})
	}
	putWithMode("d/medical", "secret", "0100600")
	putWithMode("d/public", "secret", "0100600")
	putWithMode("d/link", "medical", "0120777")
	putWithMode("d/existing/", "", "0040700")
	putWithMode("d/new/", "", "0040750")
	f.putObject("d/new/inheriting", "secret")
	f.putObject("d/private", "secret")
	f.deleteVersionPermanently("d/private", expiredVersion)
	const paths = "medical public link existing new new/inheriting private"
	f.waitForOutput(f.hosts[0], "cd d; stat -c %a "+paths+" | sort -u", "0")
	f.waitForQueuedEvents(0)
	require.ErrorIs(t, f.hosts[0].Chmod("d/medical", 0o644), syscall.EACCES)

	f.setStoreFaults(control.Faults{})
	f.waitForOutput(f.hosts[0], "cd d; stat -c '%A %u:%g' "+paths, strings.Join([]string{
		"-rw------- 1001:2000", "-rw------- 1001:2000", "lrwxrwxrwx 1001:2000", "drwx------ 1001:2000", "drwxr-x--- 1001:2000", "-rw-r----- 1001:2000", "-rw-r----- 0:0",
	}, "\n"))
	require.Equal(t, "secret", f.hosts[0].runScript("cat d/link; printf ' note' >> d/medical"))
	f.waitForObject("d/medical", "secret note")
	require.Equal(t, "0100600", f.headObject("d/medical").Metadata["file-permissions"])
}

func TestFailingKeyIsListedAndReported(t *testing.T) {
	t.Parallel()
	// Both leave the HEAD to the first use.
	t.Run("first listing", func(t *testing.T) { checkFailingKey(t, startClusterWithUnlistedDirectory(t)) })
	t.Run("event", func(t *testing.T) { checkFailingKey(t, startClusterWithoutEagerImports(t, "755")) })
}

func checkFailingKey(t *testing.T, f *fixture) {
	f.applyToGateways(control.Rule{
		Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "in/failing",
	})
	for _, name := range []string{"a", "failing", "z"} {
		f.putObject("in/"+name, name)
	}
	f.waitForQueuedEvents(0)
	f.hosts = []*process{f.startProcess(0)}
	require.Equal(t, "a\nfailing\nz", f.hosts[0].runScript("ls in"))
	f.hosts[0].requireContent("in/z", "z")
	_, err := f.hosts[0].Stat("in/failing")
	require.ErrorIs(t, err, syscall.EIO)
	f.waitUntil(func() error {
		// The command fails while the cluster is degraded.
		output, _ := exec.CommandContext(t.Context(), f.cluster.Config.Binary, "status", "--json", "--cluster", f.cluster.InfoPath()).CombinedOutput()
		if !strings.Contains(string(output), f.bucket.Prefix+"in/failing") {
			return fmt.Errorf("the status names no stuck key: %s", output)
		}
		return nil
	})
	f.setStoreFaults(control.Faults{})
	inner := &fixture{t: t, cluster: f.cluster, directory: f.directory + "/in"}
	f.waitForOutput(f.hosts[0], "cat in/* 2>&1 || true", "afailingz")
	inner.bucket = s3client.New(&f.cluster.Info, inner.directory+"/")
	require.NoError(t, inner.compareBucket(tree{"a": "a", "failing": "failing", "z": "z"}))
}
