package test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

func TestConflictCopyOfASquashedHostKeepsItsOwner(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 755 removed; echo old | tee replaced removed/doc; chmod 662 replaced removed/doc")
	f.runTool("sync", f.directory)
	host := f.addRestrictedHost(pki.Identity{RootSquash: true})
	replaced, removed := host.startWrite("replaced", os.O_WRONLY, "x"), host.startWrite("removed/doc", os.O_WRONLY, "x")
	f.importObject("replaced", "object")
	f.hosts[0].runScript("rm -r removed")
	require.NoError(t, replaced.Close())
	require.NoError(t, removed.Close())
	require.Equal(t, "0:0", f.hosts[0].runScript("stat -c %u:%g replaced.conflict-* removed removed/doc.conflict-* 2>&1 | sort -u"))
}

func TestSquashedHostReusesARemovedNameInAStickyDirectory(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 1777 spool; touch spool/{file,directory,renamed}; chown 1001 spool/*")
	host := f.addRestrictedHost(pki.Identity{RootSquash: true})
	for name, command := range map[string]string{"file": "touch", "directory": "mkdir", "renamed": "touch spool/new; mv spool/new"} {
		reader := host.openFile("spool/"+name, os.O_RDONLY)
		f.hosts[0].runScript("rm spool/" + name)
		host.runScript(command + " spool/" + name)
		require.NoError(t, reader.Close())
	}
}

func TestSquashedRootLinksOnlyFilesThatItCanChange(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 777 public; cd public; touch private shared; chmod 600 private; chmod 666 shared")
	host := f.addRestrictedHost(pki.Identity{RootSquash: true})
	host.runScript("cd public; touch own; chmod 0 own; ln own first; ln shared second")
	output, err := host.tryScript("LC_ALL=C ln public/private public/third")
	require.Error(t, err)
	require.Contains(t, output, "Operation not permitted")
}

// After root's chmod, the gateway has no record that the host could write the removed file.
func TestSaveOfASquashedHostThatMayAddNoNameIsRetainedAndFails(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("echo -n base > doc; chmod 666 doc")
	f.runTool("sync", f.directory)
	writer := f.addRestrictedHost(pki.Identity{RootSquash: true}).startWrite("doc", os.O_WRONLY, "x")
	f.hosts[0].runScript("chmod 600 doc; rm doc")
	require.ErrorIs(t, writer.Sync(), syscall.EIO)
	f.runTool("drain")
	require.Empty(t, f.hosts[0].runScript("ls"))
	require.Equal(t, "xase", f.hosts[0].runScript("cat .duplexfs-versions/doc/*conflict*"))
}
