package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

var clientMarkerMetadata = map[string]string{"file-permissions": "0040770", "file-owner": "1001", "file-group": "2000"}

func TestMarkerBelowAnExportKeepsThePermissionsThatNoProgramHasChanged(t *testing.T) {
	for script, expected := range map[string]struct{ owner, mode string }{
		"touch inbox":      {"1001:2000", "770"},
		"chmod 705 inbox":  {"1001:2000", "700"},
		"chown 1002 inbox": {"1002:2000", "770"},
	} {
		t.Run(script[:5], func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir inbox && chown 1000:1000 inbox && chmod 750 inbox")
			f.RunTool("sync", f.Directory)
			release := f.HoldExports("inbox/")
			f.Hosts[0].RunScript(script)
			f.WaitForHeldRequests(true)
			f.PutObjectWithUserMetadata("inbox/", "", clientMarkerMetadata)
			release()
			f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' inbox", expected.owner+" "+expected.mode)
			f.RunTool("drain")
			f.StartSuccessorCluster()
			f.RequirePermissions(map[string]string{"inbox": expected.owner + " " + expected.mode})
		})
	}
}

func TestMarkerBelowADeleteGivesItsDirectoryItsPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir inbox")
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("inbox/")
	f.Hosts[0].RunScript("rmdir inbox")
	f.WaitForHeldRequests(true)
	f.PutObjectWithUserMetadata("inbox/", "", clientMarkerMetadata)
	release()
	f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' inbox", "1001:2000 770")
}
