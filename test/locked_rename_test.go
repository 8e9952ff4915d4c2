package test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// createLockedFile returns a saved file of the first host with the content "new" and an exclusive lock.
func (f *fixture) createLockedFile(path string) *fileagent.File {
	f.t.Helper()
	file := f.hosts[0].openFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	require.NoError(f.t, errors.Join(file.Lock(exclusiveFlock), file.WriteAll([]byte("new")), file.Sync()))
	return file
}

func TestRenameThatLosesToAPutTakesItsLockToTheName(t *testing.T) {
	for name, scenario := range map[string]struct {
		source, script string
		expected       tree
	}{
		"same directory":  {"tmp", "true", tree{"doc": "object"}},
		"other directory": {"other/tmp", "true", tree{"doc": "object"}},
		"edited object":   {"tmp", "printf edit >> doc", tree{"doc": "objectedit"}},
		"large edit":      {"tmp", "head -c 300000 /dev/zero | tr '\\0' x > doc", tree{"doc": strings.Repeat("x", 300000)}},
		"linked object":   {"tmp", "ln doc link", tree{"doc": "object", "link": "object"}},
		"linked source":   {"tmp", "ln tmp link", tree{"doc": "object", "link": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].runScript("mkdir other; printf other > other/file")
			f.importObject("doc", "base")
			file := f.createLockedFile(scenario.source)
			f.importObject("doc", "object")
			f.hosts[1].runScript(scenario.script)
			require.NoError(t, f.hosts[0].Rename(scenario.source, "doc"))

			rival := f.hosts[1].openFile("doc", os.O_RDWR)
			require.ErrorIs(t, rival.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
			f.hosts[0].requireContent("doc", scenario.expected["doc"])
			expected := scenario.expected
			expected["doc.conflict"], expected["other/file"] = "new", "other"
			f.waitForTree(expected)

			require.NoError(t, errors.Join(file.WriteRange(0, []byte("NEW")), file.Close()))
			require.NoError(t, errors.Join(rival.Lock(exclusiveFlock), rival.Truncate(0), rival.WriteRange(0, []byte("next")), rival.Close()))
			expected["doc"] = "next"
			// The PUT has separated the name from the inode, as if it had followed the rename.
			if expected["link"] == "new" {
				expected["tmp.conflict"] = "NEW"
			} else {
				expected["doc.conflict"] = "NEW"
			}
			f.waitForTree(expected)
		})
	}
}

func TestWaiterSeesThatALockedRenameHasReplacedItsFile(t *testing.T) {
	for name, scenario := range map[string]struct {
		script   string
		expected tree
	}{
		"plain source":  {"true", tree{"doc": "object"}},
		"linked source": {"ln tmp link", tree{"doc": "object", "link": "new"}},
		"both linked":   {"ln tmp link; ln doc other", tree{"doc": "object", "link": "new", "other": "object"}},
		"edited object": {"ln tmp link; head -c 300000 /dev/zero | tr '\\0' x >> doc", tree{"doc": "object" + strings.Repeat("x", 300000), "link": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
			f.importObject("doc", "base")
			former := f.hosts[0].openFile("doc", os.O_RDWR)
			require.NoError(t, former.Lock(exclusiveFlock))
			before, err := f.hosts[1].Stat("doc")
			require.NoError(t, err)
			waiter, granted := f.startProcess(1).openFile("doc", os.O_RDWR), make(chan error, 1)
			go func() { granted <- waiter.Lock(exclusiveFlock) }()
			f.waitForLockWaiters(1)
			renamed := f.createLockedFile("tmp")
			f.importObject("doc", "object")
			f.hosts[0].runScript(scenario.script)
			require.NoError(t, errors.Join(f.hosts[0].Rename("tmp", "doc"), former.Close(), <-granted))

			after, err := f.hosts[1].Stat("doc")
			require.NoError(t, err)
			f.hosts[1].requireContent("doc", scenario.expected["doc"])
			require.NotEqual(t, before.Ino, after.Ino, "the waiter has locked the inode that still has the name")
			reopened := f.hosts[1].openFile("doc", os.O_RDWR)
			require.ErrorIs(t, reopened.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
			expected := scenario.expected
			expected["doc.conflict"] = "new"
			f.waitForTree(expected)

			require.NoError(t, errors.Join(renamed.Close(), reopened.Lock(exclusiveFlock), reopened.WriteRange(0, []byte("O")), reopened.Close()))
			expected["doc"] = "O" + expected["doc"][1:]
			f.waitForTree(expected)
		})
	}
}

func TestDescriptorOfARenameThatLostLocksTheTarget(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	file := f.createLockedFile("tmp")
	require.NoError(t, file.Unlock(exclusiveFlock))
	f.importObject("doc", "object")
	require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
	require.NoError(t, file.Lock(exclusiveFlock))
	requireHandleContent(t, file, "object")
	f.hosts[0].runScript("flock -n doc.conflict-* true")
	require.ErrorIs(t, f.hosts[1].openFile("doc", os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
}

// checkSecondHolder returns an error if both files get an exclusive lock.
func checkSecondHolder(first, second *fileagent.File) error {
	if errors.Join(first.Lock(nonBlockingFlock), second.Lock(nonBlockingFlock)) == nil {
		return errors.New("both descriptors have an exclusive lock")
	}
	return nil
}

func TestDescriptorOfAnotherHostLocksTheTargetOfARenameThatLost(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	f.hosts[0].writeFile("tmp", "new")
	file := f.hosts[1].openFile("tmp", os.O_RDWR)
	f.importObject("doc", "object")
	require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
	require.NoError(t, file.Lock(nonBlockingFlock))
	require.ErrorIs(t, f.hosts[0].openFile("doc", os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	f.waitForTree(tree{"doc": "object", "doc.conflict": "new"})
}

func TestLockedRenameReplacesANeverSavedFileAfterAPut(t *testing.T) {
	f := useSharedCluster(t)
	f.createLockedFile("tmp")
	f.importObject("doc", "object")
	require.NoError(t, f.hosts[1].Unlink("doc"))
	require.NoError(t, f.hosts[1].openFile("doc", os.O_RDWR|os.O_CREATE).Lock(exclusiveFlock))
	before, err := f.hosts[1].Stat("doc")
	require.NoError(t, errors.Join(err, f.hosts[0].Rename("tmp", "doc")))
	after, err := f.hosts[1].Stat("doc")
	require.NoError(t, err)
	require.NotEqual(t, before.Ino, after.Ino)
	require.ErrorIs(t, f.hosts[1].openFile("doc", os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	f.waitForTree(tree{"doc": "new", "doc.conflict": "object"})
}

func TestLoserOfALockedRenameDoesNotReachAPrivateWinner(t *testing.T) {
	skipUnlessRoot(t)
	f := useSharedCluster(t)
	f.hosts[1].runScript("chmod 777 .; umask 077; printf base > doc; chown 1234 doc")
	f.waitForObject("doc", "base")
	loser := f.startSuspendedScript(formatLockedRead(
		`printf new > tmp; exec 3<> tmp; flock 3; suspend; mv -f tmp doc; flock -u 3`))
	f.importObject("doc", "secret")
	require.Equal(t, "refused new", finishLockedRead(t, loser))
	f.hosts[1].runScript(`test "$(stat -c %u:%a doc)" = 1234:600`)
}

func TestWinnerOfARenameGetsOneCopyFromAStaleReader(t *testing.T) {
	f := useSharedCluster(t)
	program := f.startProcess(0)
	f.importObject("doc", "base")
	program.requireContent("doc", "base")
	first := program.startWrite("first", os.O_WRONLY|os.O_CREATE, "first")
	require.NoError(t, errors.Join(first.Lock(exclusiveFlock), first.Sync()))
	f.importObject("doc", "object")
	require.NoError(t, errors.Join(program.Rename("first", "doc"), first.Close()))
	f.runTool("sync", f.directory)
	program.writeFile("second", "second")
	require.NoError(t, program.Rename("second", "doc"))
	f.runTool("sync", f.directory)
	require.Equal(t, "1", f.hosts[1].runScript("grep -lx object * | wc -l"))
	f.requireRetainedCopies(retainedCopies{})
}

func TestDescriptorOfALinkWhoseRenameLostIsNoSecondHolder(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("printf new > tmp; ln tmp link")
	file := f.hosts[1].openFile("tmp", os.O_RDWR)
	f.importObject("doc", "object")
	require.NoError(t, f.hosts[0].Rename("tmp", "doc"))
	require.NoError(t, checkSecondHolder(file, f.hosts[0].openFile("doc", os.O_RDWR)))
	f.waitForTree(tree{"doc": "object", "doc.conflict": "new", "link": "new"})
}
