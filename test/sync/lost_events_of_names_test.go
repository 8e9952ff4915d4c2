package sync

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// startClusterWithoutScan returns a fixture in a directory that is too large for the scan to list.
func startClusterWithoutScan(t *testing.T) *e2e.Fixture {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	for index := range 1001 {
		f.PutObject(fmt.Sprint("other", index), "")
	}
	f.WaitForQueuedEvents(0)
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	return f
}

func TestShadowedUploadWithLostEventIsRecoveredByLookupAndSync(t *testing.T) {
	f := startClusterWithoutScan(t)
	for _, name := range []string{"read", "synced"} {
		_, err := f.Bucket.PutMultipart(t.Context(), name, []byte("object"), func() {
			f.Hosts[0].MustWriteFile(name, "file")
			f.WaitForObject(name, "file")
			f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
		})
		require.NoError(t, err)
		f.SetStoreFaults(control.Faults{})
	}
	f.RunTool("sync", f.Directory+"/synced")
	require.Contains(t, f.RunTool("conflicts", "list"), "/synced.conflict-")
	f.WaitUntil(func() error {
		f.Hosts[0].RequireContent("read", "file")
		if conflicts := f.RunTool("conflicts", "list"); !strings.Contains(conflicts, "/read.conflict-") {
			return fmt.Errorf("the conflicts are %s", conflicts)
		}
		return nil
	})
	require.Equal(t, "objectobject", f.Hosts[0].RunScript("cat *.conflict-*"))
}

func TestLookupsHealLostEventsOfDirectories(t *testing.T) {
	f := startClusterWithoutScan(t)
	for _, key := range []string{"report/part", "scan", "closed/doc", "private/doc"} {
		f.ImportObject(key, "old")
	}
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.DeleteObject("report/part")
	f.PutObject("report", "new")
	f.PutObject("scan/page", "new")
	f.DeleteObject("closed/doc")
	f.PutObjectWithUserMetadata("private/", "", map[string]string{"file-permissions": "0040700"})
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat report scan/page 2>&1 || true; test -e closed || echo; stat -c %a private",
		"newnew\n700")
}

func TestRenameOfUnlistedTreeRefusesKeyAboveTheLimit(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	key := "tree/" + strings.Repeat(strings.Repeat("d", 199)+"/", 4)
	key += strings.Repeat("f", 1020-len(f.Bucket.Prefix)-len(key))
	f.PutObject(key, "object")
	f.WaitForQueuedEvents(0)
	require.ErrorIs(t, f.StartProcess(0).Rename("tree", "tree-closed-2026"), syscall.ENAMETOOLONG)
}
