package permissions

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestObjectWithAnInvalidOwnerCanBeRemoved(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, name := range []string{"file-owner", "file-group"} {
		f.PutObjectWithUserMetadata(name, "body", map[string]string{name: "4294967295"})
		f.WaitForOutput(f.Hosts[0], "cat "+name, "body")
		f.Hosts[0].RunScript("rm " + name)
	}
}

func TestAllAcceptedExtendedAttributesCanBeListed(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	require.Equal(t, "256", f.RunPython(`
import errno, os, sys
os.chdir(sys.argv[1])
open("doc", "w").close()
try:
    for index in range(300):
        os.setxattr("doc", f"user.{index:0250}", b"")
except OSError as error:
    assert error.errno == errno.ENOSPC, error
print(len(os.listxattr("doc")))`))
}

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
