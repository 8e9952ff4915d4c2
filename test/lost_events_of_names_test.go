package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// startClusterWithoutScan returns a fixture in a directory that is too large for the scan to list.
func startClusterWithoutScan(t *testing.T) *fixture {
	f := startClusterWithUnlistedDirectory(t)
	for index := range 1001 {
		f.putObject(fmt.Sprint("other", index), "")
	}
	f.waitForQueuedEvents(0)
	f.hosts = []*process{f.startProcess(0)}
	return f
}

func TestShadowedUploadWithLostEventIsRecoveredByLookupAndSync(t *testing.T) {
	f := startClusterWithoutScan(t)
	for _, name := range []string{"read", "synced"} {
		_, err := f.bucket.PutMultipart(t.Context(), name, []byte("object"), func() {
			f.hosts[0].writeFile(name, "file")
			f.waitForObject(name, "file")
			f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
		})
		require.NoError(t, err)
		f.setStoreFaults(control.Faults{})
	}
	f.runTool("sync", f.directory+"/synced")
	require.Contains(t, f.runTool("conflicts", "list"), "/synced.conflict-")
	f.waitUntil(func() error {
		f.hosts[0].requireContent("read", "file")
		if conflicts := f.runTool("conflicts", "list"); !strings.Contains(conflicts, "/read.conflict-") {
			return fmt.Errorf("the conflicts are %s", conflicts)
		}
		return nil
	})
	require.Equal(t, "objectobject", f.hosts[0].runScript("cat *.conflict-*"))
}

func TestLookupsHealLostEventsOfDirectories(t *testing.T) {
	f := startClusterWithoutScan(t)
	for _, key := range []string{"report/part", "scan", "closed/doc", "private/doc"} {
		f.importObject(key, "old")
	}
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.deleteObject("report/part")
	f.putObject("report", "new")
	f.putObject("scan/page", "new")
	f.deleteObject("closed/doc")
	f.putObjectWithUserMetadata("private/", "", map[string]string{"file-permissions": "0040700"})
	f.setStoreFaults(control.Faults{})
	f.waitForOutput(f.hosts[0], "cat report scan/page 2>&1 || true; test -e closed || echo; stat -c %a private", "newnew\n700")
}

func TestRenameOfUnlistedTreeRefusesKeyAboveTheLimit(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	key := "tree/" + strings.Repeat(strings.Repeat("d", 199)+"/", 4)
	key += strings.Repeat("f", 1020-len(f.bucket.Prefix)-len(key))
	f.putObject(key, "object")
	f.waitForQueuedEvents(0)
	require.ErrorIs(t, f.startProcess(0).Rename("tree", "tree-closed-2026"), syscall.ENAMETOOLONG)
}
