package permissions

import (
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestObjectWithFullMetadataKeepsItsPermissionsInANewCluster(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	notes := map[string]string{"notes": strings.Repeat("n", 2030)}
	f.PutObjectWithUserMetadata("old/moved", "first", e2e.PrivateFileMetadata)
	f.PutObjectWithUserMetadata("old/moved", "second", notes)
	f.PutObjectWithUserMetadata("changed", "body", notes)
	f.WaitForQueuedEvents(0)
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	f.Hosts[0].RunScript("chown 1001:1001 changed; chmod 600 changed; mv old new")
	f.RunTool("drain")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"new/moved": "1001:1001 600", "changed": "1001:1001 600"})
}
