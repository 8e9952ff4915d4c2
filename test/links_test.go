package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestLockFileProgramsExcludeEachOtherAcrossHosts(t *testing.T) {
	f := useSharedCluster(t)
	lockers := []struct{ tryLock, unlock string }{
		{"dotlockfile -l -r 0 count.lock", "dotlockfile -u count.lock"},
		{"lockfile-create --retry 0 count", "lockfile-remove count"},
	}
	for _, holder := range lockers {
		f.hosts[0].runScript(holder.tryLock)
		for _, other := range lockers {
			_, err := f.hosts[1].tryScript(other.tryLock)
			require.Error(t, err)
		}
		f.hosts[0].runScript(holder.unlock)
	}

	f.hosts[0].writeFile("count", "0")
	var hosts errgroup.Group
	for index, host := range f.hosts {
		hosts.Go(func() error {
			locker := lockers[index%len(lockers)]
			_, err := host.tryScript(fmt.Sprintf(
				"for _ in {1..10}; do until %s; do sleep 0.02; done; echo -n $(($(cat count) + 1)) > count; %s; done", locker.tryLock, locker.unlock))
			return err
		})
	}
	require.NoError(t, hosts.Wait())
	f.waitForTree(tree{"count": "30"})
}

func TestLinkedNamesShareContentAttributesAndLocks(t *testing.T) {
	f := useSharedCluster(t)
	large := generateContent(1, 300_000)
	f.hosts[0].runScript("echo -n first > a; ln a b; ln b c")
	f.hosts[1].writeFile("b", large)
	f.hosts[2].requireContent("a", large)
	f.hosts[1].runScript("chmod 600 c; mv c d; python3 -c 'import os; os.rename(\"a\", \"d\")'")
	require.Equal(t, "3 600", f.hosts[2].runScript("[ a -ef d ]; stat -c '%h %a' a b d | uniq"))
	require.Equal(t, "7", f.hosts[0].runScript("flock a flock -n -E 7 "+f.hosts[1].directory+"/d true || echo $?"))
	f.waitForTree(tree{"a": large, "b": large, "d": large})

	f.hosts[0].runScript("rm a; echo -n other > e; mv e b")
	require.Equal(t, "1", f.hosts[2].runScript("stat -c %h b d | uniq"))
	f.waitForTree(tree{"b": "other", "d": large})
}

func TestHandleFollowsItsFileToTheRemainingName(t *testing.T) {
	f := useSharedCluster(t)
	file := f.hosts[0].startWrite("temporary", os.O_CREATE|os.O_WRONLY, "first")
	require.NoError(t, f.hosts[0].Link("temporary", "final")) // Only the writer's own link saves the file.
	require.Equal(t, "2", f.hosts[0].runScript("stat -c %h temporary; rm temporary"))
	f.hosts[1].requireContent("final", "first")
	require.NoError(t, file.WriteAll([]byte(" second")))
	require.NoError(t, file.Close())
	f.waitForTree(tree{"final": "first second"})
}

func TestObjectWriteChangesOnlyItsOwnName(t *testing.T) {
	f := useSharedCluster(t)
	f.putObjectWithMetadata("a", "old")
	f.hosts[0].runScript("ln a b; ln a c")
	f.waitForTree(tree{"a": "old", "b": "old", "c": "old"})
	f.requireMetadata("b")
	f.putObject("a", "new")
	f.deleteObject("b")
	f.waitForTree(tree{"a": "new", "c": "old"})
	require.Equal(t, "1", f.hosts[1].runScript("[ ! a -ef c ]; stat -c %h a c | uniq"))
}

func TestLinkOfOlderContentKeepsRacingPut(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc.tmp", "file")
	f.importObject("doc", "object")
	f.hosts[0].runScript("rm doc; ln doc.tmp doc; rm doc.tmp")
	f.waitForTree(tree{"doc": "file", "doc.conflict": "object"})
}

func TestNamesOfFileStayInOneDirectory(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir other; echo -n body > a; ln a b")
	for script, expected := range map[string]string{
		"ln a other/a": "cross-device",
		"ln a b":       "exists",
		`python3 -c 'import os; os.rename("b", "other/b")'`: "cross-device",
	} {
		_, err := f.hosts[1].tryScript("LC_ALL=C " + script)
		require.ErrorContains(t, err, expected)
	}
	f.hosts[1].runScript("mv b other/")
	f.waitForTree(tree{"a": "body", "other/b": "body"})
}
