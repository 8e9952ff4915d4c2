package stores

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestBrieflyUnreadableObjectsGetTheirAttributes(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir -p d/existing; printf old > d/public; printf old > d/private; chmod 640 d/private")
	f.RunTool("sync", f.Directory)
	expiredVersion := *f.HeadObject("d/private").VersionId
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: []string{"HeadObject", "GetObject"}, KeyPrefix: f.Bucket.Prefix + "d/",
	})
	putWithMode := func(key, body, mode string) {
		f.PutObjectWithUserMetadata(key, body, map[string]string{
			"file-permissions": mode, "file-owner": "1001", "file-group": "2000",
		})
	}
	putWithMode("d/medical", "secret", "0100600")
	putWithMode("d/public", "secret", "0100600")
	putWithMode("d/link", "medical", "0120777")
	putWithMode("d/existing/", "", "0040700")
	putWithMode("d/new/", "", "0040750")
	f.PutObject("d/new/inheriting", "secret")
	f.PutObject("d/private", "secret")
	f.DeleteVersionPermanently("d/private", expiredVersion)
	const paths = "medical public link existing new new/inheriting private"
	f.WaitForOutput(f.Hosts[0], "cd d; stat -c %a "+paths+" | sort -u", "0")
	f.WaitForQueuedEvents(0)
	require.ErrorIs(t, f.Hosts[0].Chmod("d/medical", 0o644), syscall.EACCES)

	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cd d; stat -c '%A %u:%g' "+paths, strings.Join([]string{
		"-rw------- 1001:2000", "-rw------- 1001:2000", "lrwxrwxrwx 1001:2000", "drwx------ 1001:2000",
		"drwxr-x--- 1001:2000", "-rw-r----- 1001:2000", "-rw-r----- 0:0",
	}, "\n"))
	require.Equal(t, "secret", f.Hosts[0].RunScript("cat d/link; printf ' note' >> d/medical"))
	f.WaitForObject("d/medical", "secret note")
	require.Equal(t, "0100600", f.HeadObject("d/medical").Metadata["file-permissions"])
}

func TestFailingKeyIsListedAndReported(t *testing.T) {
	t.Parallel()
	// Both leave the HEAD to the first use.
	t.Run("first listing", func(t *testing.T) { checkFailingKey(t, e2e.StartClusterWithUnlistedDirectory(t)) })
	t.Run("event", func(t *testing.T) { checkFailingKey(t, e2e.StartClusterWithoutEagerImports(t, "755")) })
}

func checkFailingKey(t *testing.T, f *e2e.Fixture) {
	f.ApplyToGateways(control.Rule{
		Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "in/failing",
	})
	for _, name := range []string{"a", "failing", "z"} {
		f.PutObject("in/"+name, name)
	}
	f.WaitForQueuedEvents(0)
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	require.Equal(t, "a\nfailing\nz", f.Hosts[0].RunScript("ls in"))
	f.Hosts[0].RequireContent("in/z", "z")
	_, err := f.Hosts[0].Stat("in/failing")
	require.ErrorIs(t, err, syscall.EIO)
	f.WaitUntil(func() error {
		// The command fails while the cluster is degraded.
		output, _ := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, "status", "--json", "--cluster",
			f.Cluster.InfoPath()).CombinedOutput()
		if !strings.Contains(string(output), f.Bucket.Prefix+"in/failing") {
			return fmt.Errorf("the status names no stuck key: %s", output)
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	inner := &e2e.Fixture{T: t, Cluster: f.Cluster, Directory: f.Directory + "/in"}
	f.WaitForOutput(f.Hosts[0], "cat in/* 2>&1 || true", "afailingz")
	inner.Bucket = s3client.New(&f.Cluster.Info, inner.Directory+"/")
	require.NoError(t, inner.CompareBucket(e2e.Tree{"a": "a", "failing": "failing", "z": "z"}))
}
