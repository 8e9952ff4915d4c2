package permissions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// startWaitingChown gives doc from user 1001 to user 1002 during an unsaved edit, and returns the editor's file.
func startWaitingChown(f *e2e.Fixture) *fileagent.File {
	f.Hosts[0].RunScript("printf secret > doc; chown 1001:1001 doc; chmod 600 doc")
	f.RunTool("sync", f.Directory)
	editor := f.Hosts[0].StartWrite("doc", os.O_WRONLY, "public")
	f.Hosts[0].RunScript("chown 1002:1002 doc")
	return editor
}

func TestChownThatWaitsForAnOverwriteSurvivesTheLossOfTheCluster(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	startWaitingChown(f)
	f.RunTool("sync", f.Directory)
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"doc": "1002:1002 600"})
}

func TestExportOfAWaitingChownShowsTheNewOwnerNoOverwrittenBytes(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	editor := startWaitingChown(f)
	f.RunTool("sync", f.Directory)
	require.Equal(t, "1002", f.HeadObject("doc").Metadata["file-owner"])
	f.Hosts[0].RequireFailure(e2e.FormatAsUser(1002, "cat doc"), "Permission denied")
	require.Empty(t, f.Hosts[0].ListHistory(1002, "doc"))
	require.NoError(t, editor.Close())
	f.RunTool("sync", f.Directory)
	require.Equal(t, []string{"public"}, f.Hosts[0].ListHistory(1002, "doc"))
	require.Equal(t, "doc", f.Hosts[0].RunScript("ls"))
}
