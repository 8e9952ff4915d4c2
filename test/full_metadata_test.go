package test

import (
	"strings"
	"testing"
)

func TestObjectWithFullMetadataKeepsItsPermissionsInANewCluster(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	notes := map[string]string{"notes": strings.Repeat("n", 2030)}
	f.putObjectWithUserMetadata("old/moved", "first", privateFileMetadata)
	f.putObjectWithUserMetadata("old/moved", "second", notes)
	f.putObjectWithUserMetadata("changed", "body", notes)
	f.waitForQueuedEvents(0)
	f.hosts = []*process{f.startProcess(0)}
	f.hosts[0].runScript("chown 1001:1001 changed; chmod 600 changed; mv old new")
	f.runTool("drain")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"new/moved": "1001:1001 600", "changed": "1001:1001 600"})
}
