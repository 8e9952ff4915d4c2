package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

func TestSquashedHostIgnoresCapabilities(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript(`mkdir -m 700 private; mkdir -m 1777 sticky; touch private/doc sticky/doc; echo -n text | tee secret shared
		chmod 600 secret; chown 0:2000 shared; chmod 660 shared`)
	host := f.addRestrictedHost(pki.Identity{RootSquash: true})
	const capabilities = "+dac_override,+fowner,+chown"
	const asUser = "LC_ALL=C setpriv --reuid 1002 --regid 1002 --groups 2000 --inh-caps " + capabilities + " --ambient-caps " + capabilities + " "
	for _, command := range []string{"cat secret", "truncate -s 0 secret", "ls private", "cat private/doc", "rm secret", "rm sticky/doc", "chmod 666 secret", "chown 1002 secret"} {
		output, err := host.tryScript(asUser + command)
		require.Error(t, err, command)
		require.Regexp(t, "(secret|private|doc)'?.*: (Permission denied|Operation not permitted)", output)
	}
	require.Equal(t, "text", host.runScript(asUser+"cat shared"))
}

func TestPrefixHostKeepsItsEditOfAFileThatWasMovedIn(t *testing.T) {
	f := startSmallCluster(t)
	content := generateContent(1, 8<<20)
	f.hosts[0].runScript("mkdir intake west")
	f.importObject("intake/scan", content)
	host := f.addRestrictedHost(pki.Identity{Prefix: f.directory + "/west/"})
	f.runTool("sync", f.directory)
	release := f.holdExports("west/")
	f.hosts[0].runScript("mv intake/scan west/")
	reader, writer := host.openFile("scan", os.O_RDONLY), host.startWrite("scan", os.O_WRONLY, "edit")
	release()
	f.runTool("drain")
	f.importObject("west/scan", "object")
	requireHandleContent(t, reader, content)
	require.NoError(t, writer.Close())
	require.Contains(t, host.runScript("head -qc 4 scan.conflict-*"), "edit")
}
