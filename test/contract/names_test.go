package contract

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLockFileProgramsExcludeEachOtherAcrossHosts(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	lockers := []struct{ tryLock, unlock string }{
		{"dotlockfile -l -r 0 count.lock", "dotlockfile -u count.lock"},
		{"lockfile-create --retry 0 count", "lockfile-remove count"},
	}
	for _, holder := range lockers {
		f.Hosts[0].RunScript(holder.tryLock)
		for _, other := range lockers {
			_, err := f.Hosts[1].TryScript(other.tryLock)
			require.Error(t, err)
		}
		f.Hosts[0].RunScript(holder.unlock)
	}

	f.Hosts[0].MustWriteFile("count", "0")
	var hosts errgroup.Group
	for index, host := range f.Hosts {
		hosts.Go(func() error {
			locker := lockers[index%len(lockers)]
			_, err := host.TryScript(fmt.Sprintf(
				"for _ in {1..10}; do until %s; do sleep 0.02; done; echo -n $(($(cat count) + 1)) > count; %s; done",
				locker.tryLock, locker.unlock))
			return err
		})
	}
	require.NoError(t, hosts.Wait())
	f.WaitForTree(e2e.Tree{"count": "30"})
}

func TestLinkedNamesShareContentAttributesAndLocks(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	large := e2e.GenerateContent(1, 300_000)
	f.Hosts[0].RunScript("echo -n first > a; ln a b; ln b c")
	f.Hosts[1].MustWriteFile("b", large)
	f.Hosts[2].RequireContent("a", large)
	f.Hosts[1].RunScript("chmod 600 c; mv c d; python3 -c 'import os; os.rename(\"a\", \"d\")'")
	require.Equal(t, "3 600", f.Hosts[2].RunScript("[ a -ef d ]; stat -c '%h %a' a b d | uniq"))
	require.Equal(t, "7", f.Hosts[0].RunScript("flock a flock -n -E 7 "+f.Hosts[1].Directory+"/d true || echo $?"))
	f.WaitForTree(e2e.Tree{"a": large, "b": large, "d": large})

	f.Hosts[0].RunScript("rm a; echo -n other > e; mv e b")
	require.Equal(t, "1", f.Hosts[2].RunScript("stat -c %h b d | uniq"))
	f.WaitForTree(e2e.Tree{"b": "other", "d": large})
}

func TestHandleFollowsItsFileToTheRemainingName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	file := f.Hosts[0].StartWrite("temporary", os.O_CREATE|os.O_WRONLY, "first")
	require.NoError(t, f.Hosts[0].Link("temporary", "final")) // Only the writer's own link saves the file.
	require.Equal(t, "2", f.Hosts[0].RunScript("stat -c %h temporary; rm temporary"))
	f.Hosts[1].RequireContent("final", "first")
	require.NoError(t, file.WriteAll([]byte(" second")))
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"final": "first second"})
}

func TestObjectWriteChangesOnlyItsOwnName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	putObjectWithMetadata(f, "a", "old")
	f.Hosts[0].RunScript("ln a b; ln a c")
	f.WaitForTree(e2e.Tree{"a": "old", "b": "old", "c": "old"})
	requireMetadata(f, "b")
	f.PutObject("a", "new")
	f.DeleteObject("b")
	f.WaitForTree(e2e.Tree{"a": "new", "c": "old"})
	require.Equal(t, "1", f.Hosts[1].RunScript("[ ! a -ef c ]; stat -c %h a c | uniq"))
}

func TestLinkOfOlderContentKeepsRacingPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc.tmp", "file")
	f.ImportObject("doc", "object")
	f.Hosts[0].RunScript("rm doc; ln doc.tmp doc; rm doc.tmp")
	f.WaitForTree(e2e.Tree{"doc": "file", "doc.conflict": "object"})
}

func TestNamesOfFileStayInOneDirectory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir other; echo -n body > a; ln a b")
	for script, expected := range map[string]string{
		"ln a other/a": "cross-device",
		"ln a b":       "exists",
		`python3 -c 'import os; os.rename("b", "other/b")'`: "cross-device",
	} {
		_, err := f.Hosts[1].TryScript("LC_ALL=C " + script)
		require.ErrorContains(t, err, expected)
	}
	f.Hosts[1].RunScript("mv b other/")
	f.WaitForTree(e2e.Tree{"a": "body", "other/b": "body"})
}

func TestAliasResolvesAfterItsHostHasRemovedTheDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		script   string
		expected e2e.Tree
	}{
		"two commands":      {"cat d/out%s3object; rm -r d/out; rm d/out%s3object", e2e.Tree{"d/": ""}},
		"recursive removal": {"rm -r d", e2e.Tree{}},
		"rename": {
			"ls d; mv d/out directory; mv d/out%s3object file", e2e.Tree{"d/": "", "directory/x": "child", "file": "file"},
		},
		"another file": {
			"ls d; rm -r d/out; rm d/out; printf new > d/out; rm -f d/out%s3object", e2e.Tree{"d/out": "new"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("d/out/x", "child")
			f.PutObject("d/out", "file")
			f.WaitForOutput(f.Hosts[1], "cat d/out%s3object 2>&1 || true", "file")
			f.Hosts[0].RunScript("set -e; " + test.script)
			f.WaitForTree(test.expected)
		})
	}
}

func TestFIFOsAndSocketsWorkAndAreNeverExported(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	require.Equal(t, "piped", f.Hosts[0].RunScript("mkdir run; mkfifo run/fifo; echo piped > run/fifo & cat run/fifo"))
	require.Equal(t, "sent", f.Hosts[0].RunScript(`python3 -c '
from socket import *
server, client = socket(AF_UNIX), socket(AF_UNIX)
server.bind("run/socket"); server.listen(); client.connect("run/socket"); client.send(b"sent")
print(server.accept()[0].recv(4).decode())'`))
	f.Hosts[1].RunScript("chmod 600 run/*; mv run/fifo run/pipe; mv run moved")
	require.Equal(t, "fifo 600\nsocket 600", f.Hosts[2].RunScript("LC_ALL=C stat -c '%F %a' moved/*"))
	f.RunTool("sync", f.Directory)
	require.Empty(t, f.ReadAllVersions())

	f.ImportObject("moved/pipe", "body")
	f.Hosts[0].RunScript("rm moved/socket")
	f.WaitForTree(e2e.Tree{"moved/pipe": "body"})
}
