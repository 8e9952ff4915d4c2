package permissions

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestSquashedHostSavesWhatItOpenedBeforeRootTookTheFile(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 work; umask 0; echo -n base | tee work/edited work/raced work/log work/rewritten")
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	edited, raced := host.StartWrite("work/edited", os.O_WRONLY, "1"), host.StartWrite("work/raced", os.O_WRONLY, "1")
	log := host.OpenFile("work/log", os.O_WRONLY|os.O_APPEND)
	rewritten := host.StartWrite("work/rewritten", os.O_WRONLY|os.O_TRUNC, "1")
	f.Hosts[0].RunScript(`chmod 700 work; chmod 600 work/*
		echo -n secret | tee work/raced work/rewritten >> work/log`)
	for _, file := range []*fileagent.File{raced, log} {
		require.NoError(t, file.WriteAll([]byte("23")))
		require.ErrorIs(t, file.Sync(), syscall.EIO, "the edit has lost to another file save")
	}
	for _, file := range []*fileagent.File{edited, rewritten} {
		for _, digit := range []string{"2", "3"} {
			require.NoError(t, file.WriteAll([]byte(digit)))
			require.NoError(t, file.Sync())
		}
		require.NoError(t, file.Close())
	}
	require.Equal(t, "secret123", f.Hosts[0].RunScript("cat work/rewritten work/rewritten.conflict-*"))
	require.Equal(t, "123e secret 123e basesecret base23",
		f.Hosts[0].RunScript(
			"cd work; echo $(cat edited) $(cat raced) $(cat raced.conflict-*) $(cat log) $(cat log.conflict-*)"))
}

func TestSquashedHostRestoresItsPrunedDirectoryInOneOfRoot(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 spool")
	f.PutObjectWithUserMetadata("spool/job/", "", map[string]string{
		"file-owner": "65534", "file-group": "65534", "file-permissions": "0040750",
	})
	f.RunTool("sync", f.Directory)
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	writer := host.StartWrite("spool/job/result", os.O_WRONLY|os.O_CREATE, "first")
	require.NoError(t, writer.Sync())
	f.RunTool("sync", f.Directory)
	f.DeleteObject("spool/job/result")
	f.DeleteObject("spool/job/")
	f.WaitForOutput(f.Hosts[0], "ls spool", "")
	require.NoError(t, writer.WriteAll([]byte("second")))
	require.NoError(t, writer.Close())
	f.RequirePermissions(map[string]string{"spool/job": "65534:65534 750"})
}

func TestSquashedHostEditsAFileThatItMayOnlyWrite(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 work; cd work; for name in log edited raced; do " +
		"install -m 622 /dev/null $name; echo -n secret > $name; done")
	f.RunTool("sync", f.Directory)
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	log := host.OpenFile("work/log", os.O_WRONLY|os.O_APPEND)
	for _, digit := range []string{"1", "2"} {
		require.NoError(t, log.WriteAll([]byte(digit)))
		require.NoError(t, log.Sync())
		f.Hosts[0].RunScript("echo -n root >> work/log")
		f.RunTool("sync", f.Directory)
	}
	require.NoError(t, log.Close())
	host.RunScript("exec 3>> work/edited; flock 3; echo -n S | dd of=work/edited conv=notrunc status=none")
	raced := host.StartWrite("work/raced", os.O_WRONLY, "1")
	f.ImportObject("work/raced", "object body")
	require.NoError(t, raced.Close())
	f.WaitForTree(e2e.Tree{
		"work/log": "secret1root2root", "work/edited": "Secret",
		"work/raced": "object body", "work/raced.conflict": "1\x00\x00\x00\x00\x00",
	})
}

func TestSquashedHostReadsWhatItOpenedBeforeRootTookTheFile(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 work; umask 0; echo -n base > work/doc")
	file := f.AddRestrictedHost(pki.Identity{RootSquash: true}).OpenFile("work/doc", os.O_RDWR)
	f.Hosts[0].RunScript("chmod 600 work/doc")
	for _, digit := range []string{"1", "2"} {
		require.NoError(t, file.WriteAll([]byte(digit)))
		require.NoError(t, file.Sync())
		f.RunTool("sync", f.Directory)
	}
	e2e.RequireHandleContent(t, file, "12se")
}

func TestGroupZeroGivesNoRightsOnASquashedHost(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("umask 002; mkdir team; echo secret > team/doc; chmod 660 team/doc; chown -R 1001:0 team")
	host := f.AddRestrictedHost(pki.Identity{RootSquash: true})
	for _, groups := range []string{"--regid 0 --clear-groups", "--regid 1002 --groups 0"} {
		output := host.RunScript("LC_ALL=C setpriv --reuid 1002 " + groups +
			" sh -c 'ls team; cat team/doc; echo >> team/doc; touch team/doc; touch team/new' 2>&1 || true")
		require.Equal(t, 4, strings.Count(output, "Permission denied"), output)
	}
}
