package locks

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// createLinkedFile gives the names doc and other to one exported file.
func createLinkedFile(f *e2e.Fixture) {
	f.ImportObject("doc", "base")
	f.Hosts[0].RunScript("ln doc other")
	f.WaitForObject("other", "base")
}

func TestHandleOfHardLinkIgnoresPutOnLockedName(t *testing.T) {
	for name, isLockHeld := range map[string]bool{"held": true, "released": false} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createLinkedFile(f)
			locked := f.Hosts[0].OpenFile("doc", os.O_RDONLY)
			require.NoError(t, locked.Lock(e2e.ExclusiveFlock))
			if !isLockHeld {
				require.NoError(t, locked.Unlock(e2e.ExclusiveFlock))
			}
			file := f.Hosts[1].OpenFile("other", os.O_RDWR)
			f.ImportObject("doc", "object")
			f.Hosts[1].RunScript("cat doc")
			require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX}))
			e2e.RequireHandleContent(t, file, "base")
			require.NoError(t, errors.Join(f.Hosts[1].Unlink("doc"), file.WriteRange(0, []byte("EDIT")), file.Close()))
			f.WaitForTree(e2e.Tree{"other": "EDIT"})
		})
	}
}

var separationByName = map[string]func(*e2e.Fixture){
	"put": func(f *e2e.Fixture) { f.ImportObject("doc", "object") },
	"delete": func(f *e2e.Fixture) {
		f.DeleteObject("doc")
		f.WaitForAbsence(2, "doc")
		f.Hosts[2].MustWriteFile("doc", "new")
	},
}

func TestLocksCoverBothNamesOfSeparatedLinkUntilReleased(t *testing.T) {
	for name, separate := range separationByName {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createLinkedFile(f)
			sharedFlock := fileagent.Lock{Kind: fileagent.Flock, IsShared: true}
			first, second := f.Hosts[0].OpenFile("other", os.O_RDONLY), f.Hosts[1].OpenFile("doc", os.O_RDONLY)
			require.NoError(t, errors.Join(first.Lock(sharedFlock), second.Lock(sharedFlock)))
			separate(f)
			doc, other := f.Hosts[0].OpenFile("doc", os.O_RDWR), f.Hosts[0].OpenFile("other", os.O_RDWR)
			waiter, result := f.Hosts[2].OpenFile("doc", os.O_RDWR), make(chan error, 1)
			go func() { result <- waiter.Lock(e2e.ExclusiveFlock) }()
			for _, holder := range []*fileagent.File{first, second} {
				require.ErrorIs(t, doc.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
				require.ErrorIs(t, other.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
				require.Empty(t, result)
				require.NoError(t, holder.Unlock(sharedFlock))
			}
			require.NoError(t, <-result)
			require.NoError(t,
				errors.Join(other.Lock(e2e.NonBlockingFlock), waiter.Unlock(e2e.ExclusiveFlock), doc.Lock(e2e.NonBlockingFlock)))
		})
	}
}

func TestOldDescriptorOfSeparatedNameCannotLock(t *testing.T) {
	for name, separate := range separationByName {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createLinkedFile(f)
			doc, other := f.Hosts[0].OpenFile("doc", os.O_RDWR), f.Hosts[0].OpenFile("other", os.O_RDWR)
			separate(f)
			require.NoError(t, f.Hosts[2].OpenFile("doc", os.O_RDWR).Lock(e2e.NonBlockingFlock))
			for _, lock := range []fileagent.Lock{e2e.ExclusiveFlock, {Kind: fileagent.POSIX}} {
				require.ErrorIs(t, doc.Lock(lock), syscall.EIO)
				remote := f.Hosts[1].OpenFile("other", os.O_RDWR)
				require.NoError(t, errors.Join(remote.Lock(lock), remote.Unlock(lock), other.Lock(lock), other.Unlock(lock)))
			}
		})
	}
}

func TestOldDescriptorOfSeparatedNameCannotLockAfterTheOtherNameIsRemoved(t *testing.T) {
	for name, removeOther := range map[string]func(*e2e.Fixture){
		"unlink":     func(f *e2e.Fixture) { f.Hosts[1].RunScript("rm other") },
		"own unlink": func(f *e2e.Fixture) { f.Hosts[0].RunScript("rm other") },
		"rename":     func(f *e2e.Fixture) { f.Hosts[1].RunScript("printf next > next; mv next other") },
		"delete":     deleteLockedLink,
		"later file": func(f *e2e.Fixture) { deleteLockedLink(f); f.Hosts[1].MustWriteFile("other", "next") },
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createLinkedFile(f)
			doc := f.Hosts[0].OpenFile("doc", os.O_RDWR)
			f.ImportObject("doc", "object")
			removeOther(f)
			require.ErrorIs(t, doc.Lock(e2e.NonBlockingFlock), syscall.EIO)
		})
	}
}

// deleteLockedLink deletes the object of other while a lock keeps its inode.
func deleteLockedLink(f *e2e.Fixture) {
	require.NoError(f.T, f.Hosts[1].OpenFile("other", os.O_RDWR).Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	f.DeleteObject("other")
	f.WaitForAbsence(1, "other")
}

func TestDescriptorThatIsOpenedAfterASeparationLocksItsUnlinkedFile(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	createLinkedFile(f)
	f.ImportObject("doc", "object")
	other := f.Hosts[0].OpenFile("other", os.O_RDWR)
	require.NoError(t, errors.Join(f.Hosts[1].Unlink("other"), other.Lock(e2e.NonBlockingFlock)))
}

func TestLocksCoverANameAfterSeveralSeparations(t *testing.T) {
	for name, separate := range separationByName {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			var holders []*fileagent.File
			for index := range int64(3) {
				holders = append(holders, f.StartProcess(0).OpenFile("doc", os.O_RDWR))
				if index != 1 { // The second inode has no lock.
					require.NoError(t, holders[index].Lock(newByteLock(index, false)))
				}
				f.Hosts[1].RunScript(fmt.Sprintf("printf %[1]d > doc; ln doc link%[1]d", index))
				f.WaitForObject("doc", strconv.FormatInt(index, 10))
				f.WaitForObject(fmt.Sprintf("link%d", index), strconv.FormatInt(index, 10))
				separate(f)
			}
			rival := f.Hosts[1].OpenFile("doc", os.O_RDWR)
			for _, index := range []int64{2, 0} {
				require.ErrorIs(t, rival.Lock(newByteLock(index, false)), syscall.EAGAIN)
				require.NoError(t, errors.Join(holders[index].Close(), rival.Lock(newByteLock(index, false))))
			}
		})
	}
}

func TestSaveThroughSeparatedNameBecomesConflictCopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		separation, beforeSave string
		expected               e2e.Tree
	}{
		"put":           {"put", "true", e2e.Tree{"doc": "object", "other": "base"}},
		"delete":        {"delete", "true", e2e.Tree{"doc": "new", "other": "base"}},
		"removed link":  {"put", "rm other", e2e.Tree{"doc": "object"}},
		"replaced link": {"put", "printf next > next; mv next other", e2e.Tree{"doc": "object", "other": "next"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			createLinkedFile(f)
			file := f.Hosts[0].StartWrite("doc", os.O_WRONLY, "ED")
			separationByName[test.separation](f)
			f.Hosts[0].RunScript(test.beforeSave)
			require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte("I")), file.Close()))
			test.expected["doc.conflict"] = "EDIe"
			f.WaitForTree(test.expected)
		})
	}
}
