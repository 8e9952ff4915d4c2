package locks

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// createLockedFile returns a saved file of the first host with the content "new" and an exclusive lock.
func createLockedFile(f *e2e.Fixture, path string) *fileagent.File {
	f.T.Helper()
	file := f.Hosts[0].OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	require.NoError(f.T, errors.Join(file.Lock(e2e.ExclusiveFlock), file.WriteAll([]byte("new")), file.Sync()))
	return file
}

func TestRenameThatLosesToAPutTakesItsLockToTheName(t *testing.T) {
	for name, scenario := range map[string]struct {
		source, script string
		expected       e2e.Tree
	}{
		"same directory":  {"tmp", "true", e2e.Tree{"doc": "object"}},
		"other directory": {"other/tmp", "true", e2e.Tree{"doc": "object"}},
		"edited object":   {"tmp", "printf edit >> doc", e2e.Tree{"doc": "objectedit"}},
		"large edit": {
			"tmp", "head -c 300000 /dev/zero | tr '\\0' x > doc", e2e.Tree{"doc": strings.Repeat("x", 300000)},
		},
		"linked object": {"tmp", "ln doc link", e2e.Tree{"doc": "object", "link": "object"}},
		"linked source": {"tmp", "ln tmp link", e2e.Tree{"doc": "object", "link": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("mkdir other; printf other > other/file")
			f.ImportObject("doc", "base")
			file := createLockedFile(f, scenario.source)
			f.ImportObject("doc", "object")
			f.Hosts[1].RunScript(scenario.script)
			require.NoError(t, f.Hosts[0].Rename(scenario.source, "doc"))

			rival := f.Hosts[1].OpenFile("doc", os.O_RDWR)
			require.ErrorIs(t, rival.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
			f.Hosts[0].RequireContent("doc", scenario.expected["doc"])
			expected := scenario.expected
			expected["doc.conflict"], expected["other/file"] = "new", "other"
			f.WaitForTree(expected)

			require.NoError(t, errors.Join(file.WriteRange(0, []byte("NEW")), file.Close()))
			require.NoError(t,
				errors.Join(rival.Lock(e2e.ExclusiveFlock), rival.Truncate(0), rival.WriteRange(0, []byte("next")), rival.Close()))
			expected["doc"] = "next"
			// The PUT has separated the name from the inode, as if it had followed the rename.
			if expected["link"] == "new" {
				expected["tmp.conflict"] = "NEW"
			} else {
				expected["doc.conflict"] = "NEW"
			}
			f.WaitForTree(expected)
		})
	}
}

func TestWaiterSeesThatALockedRenameHasReplacedItsFile(t *testing.T) {
	for name, scenario := range map[string]struct {
		script   string
		expected e2e.Tree
	}{
		"plain source":  {"true", e2e.Tree{"doc": "object"}},
		"linked source": {"ln tmp link", e2e.Tree{"doc": "object", "link": "new"}},
		"both linked":   {"ln tmp link; ln doc other", e2e.Tree{"doc": "object", "link": "new", "other": "object"}},
		"edited object": {
			"ln tmp link; head -c 300000 /dev/zero | tr '\\0' x >> doc",
			e2e.Tree{"doc": "object" + strings.Repeat("x", 300000), "link": "new"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
			f.ImportObject("doc", "base")
			former := f.Hosts[0].OpenFile("doc", os.O_RDWR)
			require.NoError(t, former.Lock(e2e.ExclusiveFlock))
			before, err := f.Hosts[1].Stat("doc")
			require.NoError(t, err)
			waiter, granted := f.StartProcess(1).OpenFile("doc", os.O_RDWR), make(chan error, 1)
			go func() { granted <- waiter.Lock(e2e.ExclusiveFlock) }()
			f.WaitForLockWaiters(1)
			renamed := createLockedFile(f, "tmp")
			f.ImportObject("doc", "object")
			f.Hosts[0].RunScript(scenario.script)
			require.NoError(t, errors.Join(f.Hosts[0].Rename("tmp", "doc"), former.Close(), <-granted))

			after, err := f.Hosts[1].Stat("doc")
			require.NoError(t, err)
			f.Hosts[1].RequireContent("doc", scenario.expected["doc"])
			require.NotEqual(t, before.Ino, after.Ino, "the waiter has locked the inode that still has the name")
			reopened := f.Hosts[1].OpenFile("doc", os.O_RDWR)
			require.ErrorIs(t, reopened.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
			expected := scenario.expected
			expected["doc.conflict"] = "new"
			f.WaitForTree(expected)

			require.NoError(t, errors.Join(renamed.Close(), reopened.Lock(e2e.ExclusiveFlock),
				reopened.WriteRange(0, []byte("O")), reopened.Close()))
			expected["doc"] = "O" + expected["doc"][1:]
			f.WaitForTree(expected)
		})
	}
}

func TestDescriptorOfARenameThatLostLocksTheTarget(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	file := createLockedFile(f, "tmp")
	require.NoError(t, file.Unlock(e2e.ExclusiveFlock))
	f.ImportObject("doc", "object")
	require.NoError(t, f.Hosts[0].Rename("tmp", "doc"))
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, file, "object")
	f.Hosts[0].RunScript("flock -n doc.conflict-* true")
	require.ErrorIs(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
}

// checkSecondHolder returns an error if both files get an exclusive lock.
func checkSecondHolder(first, second *fileagent.File) error {
	if errors.Join(first.Lock(e2e.NonBlockingFlock), second.Lock(e2e.NonBlockingFlock)) == nil {
		return errors.New("both descriptors have an exclusive lock")
	}
	return nil
}

func TestDescriptorOfAnotherHostLocksTheTargetOfARenameThatLost(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	f.Hosts[0].MustWriteFile("tmp", "new")
	file := f.Hosts[1].OpenFile("tmp", os.O_RDWR)
	f.ImportObject("doc", "object")
	require.NoError(t, f.Hosts[0].Rename("tmp", "doc"))
	require.NoError(t, file.Lock(e2e.NonBlockingFlock))
	require.ErrorIs(t, f.Hosts[0].OpenFile("doc", os.O_RDWR).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "new"})
}

func TestLockedRenameReplacesANeverSavedFileAfterAPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	createLockedFile(f, "tmp")
	f.ImportObject("doc", "object")
	require.NoError(t, f.Hosts[1].Unlink("doc"))
	require.NoError(t, f.Hosts[1].OpenFile("doc", os.O_RDWR|os.O_CREATE).Lock(e2e.ExclusiveFlock))
	before, err := f.Hosts[1].Stat("doc")
	require.NoError(t, errors.Join(err, f.Hosts[0].Rename("tmp", "doc")))
	after, err := f.Hosts[1].Stat("doc")
	require.NoError(t, err)
	require.NotEqual(t, before.Ino, after.Ino)
	require.ErrorIs(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	f.WaitForTree(e2e.Tree{"doc": "new", "doc.conflict": "object"})
}

func TestLoserOfALockedRenameDoesNotReachAPrivateWinner(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.Hosts[1].RunScript("chmod 777 .; umask 077; printf base > doc; chown 1234 doc")
	f.WaitForObject("doc", "base")
	loser := f.StartSuspendedScript(e2e.FormatLockedRead(
		`printf new > tmp; exec 3<> tmp; flock 3; suspend; mv -f tmp doc; flock -u 3`))
	f.ImportObject("doc", "secret")
	require.Equal(t, "refused new", e2e.FinishLockedRead(t, loser))
	f.Hosts[1].RunScript(`test "$(stat -c %u:%a doc)" = 1234:600`)
}

func TestWinnerOfARenameGetsOneCopyFromAStaleReader(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	program := f.StartProcess(0)
	f.ImportObject("doc", "base")
	program.RequireContent("doc", "base")
	first := program.StartWrite("first", os.O_WRONLY|os.O_CREATE, "first")
	require.NoError(t, errors.Join(first.Lock(e2e.ExclusiveFlock), first.Sync()))
	f.ImportObject("doc", "object")
	require.NoError(t, errors.Join(program.Rename("first", "doc"), first.Close()))
	f.RunTool("sync", f.Directory)
	program.MustWriteFile("second", "second")
	require.NoError(t, program.Rename("second", "doc"))
	f.RunTool("sync", f.Directory)
	require.Equal(t, "1", f.Hosts[1].RunScript("grep -lx object * | wc -l"))
	f.RequireRetainedCopies(e2e.RetainedCopies{})
}

func TestDescriptorOfALinkWhoseRenameLostIsNoSecondHolder(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("printf new > tmp; ln tmp link")
	file := f.Hosts[1].OpenFile("tmp", os.O_RDWR)
	f.ImportObject("doc", "object")
	require.NoError(t, f.Hosts[0].Rename("tmp", "doc"))
	require.NoError(t, checkSecondHolder(file, f.Hosts[0].OpenFile("doc", os.O_RDWR)))
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "new", "link": "new"})
}

func TestLosingRenameOfALinkLeavesTheLocksOfItsOtherName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("ledger", "base")
	file := f.Hosts[0].OpenFile("ledger", os.O_RDWR)
	f.ImportObject("latest", "object")
	f.Hosts[0].RunScript("ln -f ledger latest")
	f.Hosts[0].RequireContent("latest", "object")
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
}

func TestStaleUnlinkKeepsThePutThatWonALockedRename(t *testing.T) {
	for name, script := range map[string]string{"plain source": "true", "linked source": "ln tmp link"} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			archiver := f.StartProcess(2)
			archiver.RequireContent("doc", "base")
			createLockedFile(f, "tmp")
			f.Hosts[0].RunScript(script)
			f.ImportObject("doc", "object")
			require.NoError(t, errors.Join(f.Hosts[1].OpenFile("doc", os.O_RDONLY).Lock(e2e.ExclusiveFlock),
				f.Hosts[0].Rename("tmp", "doc"), archiver.Unlink("doc")))
			f.Hosts[0].RunScript("grep -qx object doc.conflict-*")
		})
	}
}
