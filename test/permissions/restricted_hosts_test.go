package permissions

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestConflictCopyOfASquashedHostKeepsItsOwner(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 removed; echo old | tee replaced removed/doc; chmod 662 replaced removed/doc")
	f.RunTool("sync", f.Directory)
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	replaced, removed := host.StartWrite("replaced", os.O_WRONLY, "x"), host.StartWrite("removed/doc", os.O_WRONLY, "x")
	f.ImportObject("replaced", "object")
	f.Hosts[0].RunScript("rm -r removed")
	require.NoError(t, replaced.Close())
	require.NoError(t, removed.Close())
	require.Equal(t, "0:0",
		f.Hosts[0].RunScript("stat -c %u:%g replaced.conflict-* removed removed/doc.conflict-* 2>&1 | sort -u"))
}

func TestSquashedHostReusesARemovedNameInAStickyDirectory(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 1777 spool; touch spool/{file,directory,renamed}; chown 1001 spool/*")
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	for name, command := range map[string]string{
		"file": "touch", "directory": "mkdir", "renamed": "touch spool/new; mv spool/new",
	} {
		reader := host.OpenFile("spool/"+name, os.O_RDONLY)
		f.Hosts[0].RunScript("rm spool/" + name)
		host.RunScript(command + " spool/" + name)
		require.NoError(t, reader.Close())
	}
}

func TestSquashedRootLinksOnlyFilesThatItCanChange(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 public; cd public; touch private shared; chmod 600 private; chmod 666 shared")
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	host.RunScript("cd public; touch own; chmod 0 own; ln own first; ln shared second")
	output, err := host.TryScript("LC_ALL=C ln public/private public/third")
	require.Error(t, err)
	require.Contains(t, output, "Operation not permitted")
}

// After root's chmod, the gateway has no record that the host could write the removed file.
func TestSaveOfASquashedHostThatMayAddNoNameIsRetainedAndFails(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo -n base > doc; chmod 666 doc")
	f.RunTool("sync", f.Directory)
	writer := f.AddRestrictedHost(pki.Identity{RootSquash: true}).StartWrite("doc", os.O_WRONLY, "x")
	f.Hosts[0].RunScript("chmod 600 doc; rm doc")
	require.ErrorIs(t, writer.Sync(), syscall.EIO)
	f.RunTool("drain")
	require.Empty(t, f.Hosts[0].RunScript("ls"))
	require.Equal(t, "xase", f.Hosts[0].RunScript("cat .duplexfs-versions/doc/*conflict*"))
}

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
