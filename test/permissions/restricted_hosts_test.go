package permissions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSquashedHostIgnoresCapabilities(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript(
		`mkdir -m 700 private; mkdir -m 1777 sticky; touch private/doc sticky/doc; echo -n text | tee secret shared
		chmod 600 secret; chown 0:2000 shared; chmod 660 shared`)
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	const capabilities = "+dac_override,+fowner,+chown"
	const asUser = "LC_ALL=C setpriv --reuid 1002 --regid 1002 --groups 2000 --inh-caps " + capabilities +
		" --ambient-caps " + capabilities + " "
	for _, command := range []string{
		"cat secret", "truncate -s 0 secret", "ls private", "cat private/doc", "rm secret", "rm sticky/doc",
		"chmod 666 secret", "chown 1002 secret",
	} {
		output, err := host.TryScript(asUser + command)
		require.Error(t, err, command)
		require.Regexp(t, "(secret|private|doc)'?.*: (Permission denied|Operation not permitted)", output)
	}
	require.Equal(t, "text", host.RunScript(asUser+"cat shared"))
}

func TestPrefixHostKeepsItsEditOfAFileThatWasMovedIn(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	content := e2e.GenerateContent(1, 8<<20)
	f.Hosts[0].RunScript("mkdir intake west")
	f.ImportObject("intake/scan", content)
	host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("west/")
	f.Hosts[0].RunScript("mv intake/scan west/")
	reader, writer := host.OpenFile("scan", os.O_RDONLY), host.StartWrite("scan", os.O_WRONLY, "edit")
	release()
	f.RunTool("drain")
	f.ImportObject("west/scan", "object")
	e2e.RequireHandleContent(t, reader, content)
	require.NoError(t, writer.Close())
	require.Contains(t, host.RunScript("head -qc 4 scan.conflict-*"), "edit")
}
