package permissions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutThatRepeatsTheAttributesThatItHasReadRevertsNoChange(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("printf first > doc; chown 1001 doc; chmod 644 doc")
	f.RunTool("sync", f.Directory)
	metadata := f.HeadObject("doc").Metadata
	f.Hosts[0].RunScript("chown 1002:1002 doc; chmod 600 doc")
	f.RunTool("sync", f.Directory)
	f.PutObjectWithUserMetadata("doc", "second", metadata)
	f.WaitForOutput(f.Hosts[0], "cat doc", "second")
	f.RunTool("sync", f.Directory)
	f.RequirePermissions(map[string]string{"doc": "1002:1002 600"})
	require.Equal(t, "0100600", f.HeadObject("doc").Metadata["file-permissions"])
}

func TestPutThatPassesOnAnExportIDCanChangeAModeAndChangeItBack(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("umask 077; printf first > doc")
	f.RunTool("sync", f.Directory)
	metadata := f.HeadObject("doc").Metadata
	for _, mode := range []string{"644", "600"} {
		metadata["file-permissions"] = "0100" + mode
		f.PutObjectWithUserMetadata("doc", mode, metadata)
		f.WaitForOutput(f.Hosts[0], "cat doc", mode)
		require.Equal(t, mode, f.Hosts[0].RunScript("stat -c %a doc"))
	}
}

func TestRestrictionByAnObjectClientSurvivesTheExportOfATouch(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("umask 0; printf secret > doc")
	f.RunTool("sync", f.Directory)
	releaseExport := f.HoldExports("doc")
	f.Hosts[0].RunScript("touch doc")
	f.WaitForHeldRequests(true)
	f.PutObjectWithUserMetadata("doc", "secret", map[string]string{"file-permissions": "0100600"})
	releaseExport()
	f.WaitForOutput(f.Hosts[0], "stat -c %a doc", "600")
	f.WaitUntil(func() error {
		return e2e.CompareContent("0100600", []byte(f.HeadObject("doc").Metadata["file-permissions"]))
	})
}

func TestChmodWhoseExportAPutHasOvertakenSurvivesTheLossOfTheCluster(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	f.Hosts[0].RunScript("umask 0; printf first > doc")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("chmod 644 doc")
	f.ImportObject("doc", "second")
	f.StartSuccessorCluster()
	require.Equal(t, "644", f.Hosts[0].RunScript("stat -c %a doc"))
}
