package permissions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestIdleHostRestoresItsDirectoryWithTheLastPermissions(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, removal := range map[string]string{"renamed": "mv tenant archived", "removed": "rm -r tenant"} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir -m 777 tenant")
			host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/tenant/"})
			host.RunScript("touch first")
			f.Hosts[0].RunScript("chown 1001:1001 tenant; chmod 700 tenant; " + removal)
			host.RunScript("touch second")
			f.RequirePermissions(map[string]string{"tenant": "1001:1001 700"})
		})
	}
}

func TestOwnerKeepsARetainedCopyWhoseDirectoryIsRenamedBeforeItsExport(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir open; chown 1001:1001 open")
	f.ImportObject("open/doc", "upload")
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: e2e.WriteOperations, KeyPrefix: keymap.RetainedPrefix,
	})
	f.Hosts[0].RunScript(e2e.FormatAsUser(1001, "printf saved > open/doc") + "; mv open closed")
	f.SetStoreFaults(control.Faults{})
	f.WaitForRetainedCopies(e2e.RetainedCopies{"open/doc": {"upload"}})
	keysByPath, err := f.ListRetainedKeys()
	require.NoError(t, err)
	retained := &e2e.Fixture{T: t, Bucket: f.OpenRetainedBucket()}
	require.Equal(t, "1001", retained.HeadObject(keysByPath["open/doc"][0]).Metadata["file-owner"])
}

func TestDeletedMarkerOfAPrivateDirectoryIsWrittenAgain(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 private; printf secret > private/doc")
	f.RunTool("sync", f.Directory)
	f.DeleteObject("private/")
	f.WaitForObject("private/", "")
	require.Equal(t, "0040700", f.HeadObject("private/").Metadata["file-permissions"])
}
