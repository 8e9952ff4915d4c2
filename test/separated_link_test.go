package test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// createLinkedFile gives the names doc and other to one exported file.
func (f *fixture) createLinkedFile() {
	f.importObject("doc", "base")
	f.hosts[0].runScript("ln doc other")
	f.waitForObject("other", "base")
}

func TestHandleOfHardLinkIgnoresPutOnLockedName(t *testing.T) {
	for name, isLockHeld := range map[string]bool{"held": true, "released": false} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.createLinkedFile()
			locked := f.hosts[0].openFile("doc", os.O_RDONLY)
			require.NoError(t, locked.Lock(exclusiveFlock))
			if !isLockHeld {
				require.NoError(t, locked.Unlock(exclusiveFlock))
			}
			file := f.hosts[1].openFile("other", os.O_RDWR)
			f.importObject("doc", "object")
			f.hosts[1].runScript("cat doc")
			require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX}))
			requireHandleContent(t, file, "base")
			require.NoError(t, errors.Join(f.hosts[1].Unlink("doc"), file.WriteRange(0, []byte("EDIT")), file.Close()))
			f.waitForTree(tree{"other": "EDIT"})
		})
	}
}

var separationByName = map[string]func(*fixture){
	"put": func(f *fixture) { f.importObject("doc", "object") },
	"delete": func(f *fixture) {
		f.deleteObject("doc")
		f.waitForAbsence(2, "doc")
		f.hosts[2].writeFile("doc", "new")
	},
}

func TestLocksCoverBothNamesOfSeparatedLinkUntilReleased(t *testing.T) {
	for name, separate := range separationByName {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.createLinkedFile()
			sharedFlock := fileagent.Lock{Kind: fileagent.Flock, IsShared: true}
			first, second := f.hosts[0].openFile("other", os.O_RDONLY), f.hosts[1].openFile("doc", os.O_RDONLY)
			require.NoError(t, errors.Join(first.Lock(sharedFlock), second.Lock(sharedFlock)))
			separate(f)
			doc, other := f.hosts[0].openFile("doc", os.O_RDWR), f.hosts[0].openFile("other", os.O_RDWR)
			waiter, result := f.hosts[2].openFile("doc", os.O_RDWR), make(chan error, 1)
			go func() { result <- waiter.Lock(exclusiveFlock) }()
			for _, holder := range []*fileagent.File{first, second} {
				require.ErrorIs(t, doc.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
				require.ErrorIs(t, other.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
				require.Empty(t, result)
				require.NoError(t, holder.Unlock(sharedFlock))
			}
			require.NoError(t, <-result)
			require.NoError(t, errors.Join(other.Lock(nonBlockingFlock), waiter.Unlock(exclusiveFlock), doc.Lock(nonBlockingFlock)))
		})
	}
}

func TestOldDescriptorOfSeparatedNameCannotLock(t *testing.T) {
	for name, separate := range separationByName {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.createLinkedFile()
			doc, other := f.hosts[0].openFile("doc", os.O_RDWR), f.hosts[0].openFile("other", os.O_RDWR)
			separate(f)
			require.NoError(t, f.hosts[2].openFile("doc", os.O_RDWR).Lock(nonBlockingFlock))
			for _, lock := range []fileagent.Lock{exclusiveFlock, {Kind: fileagent.POSIX}} {
				require.ErrorIs(t, doc.Lock(lock), syscall.EIO)
				remote := f.hosts[1].openFile("other", os.O_RDWR)
				require.NoError(t, errors.Join(remote.Lock(lock), remote.Unlock(lock), other.Lock(lock), other.Unlock(lock)))
			}
		})
	}
}

func TestOldDescriptorOfSeparatedNameCannotLockAfterTheOtherNameIsRemoved(t *testing.T) {
	for name, removeOther := range map[string]func(*fixture){
		"unlink":     func(f *fixture) { f.hosts[1].runScript("rm other") },
		"own unlink": func(f *fixture) { f.hosts[0].runScript("rm other") },
		"rename":     func(f *fixture) { f.hosts[1].runScript("printf next > next; mv next other") },
		"delete":     deleteLockedLink,
		"later file": func(f *fixture) { deleteLockedLink(f); f.hosts[1].writeFile("other", "next") },
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.createLinkedFile()
			doc := f.hosts[0].openFile("doc", os.O_RDWR)
			f.importObject("doc", "object")
			removeOther(f)
			require.ErrorIs(t, doc.Lock(nonBlockingFlock), syscall.EIO)
		})
	}
}

// deleteLockedLink deletes the object of other while a lock keeps its inode.
func deleteLockedLink(f *fixture) {
	require.NoError(f.t, f.hosts[1].openFile("other", os.O_RDWR).Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	f.deleteObject("other")
	f.waitForAbsence(1, "other")
}

func TestDescriptorThatIsOpenedAfterASeparationLocksItsUnlinkedFile(t *testing.T) {
	f := useSharedCluster(t)
	f.createLinkedFile()
	f.importObject("doc", "object")
	other := f.hosts[0].openFile("other", os.O_RDWR)
	require.NoError(t, errors.Join(f.hosts[1].Unlink("other"), other.Lock(nonBlockingFlock)))
}

func TestLocksCoverANameAfterSeveralSeparations(t *testing.T) {
	for name, separate := range separationByName {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "base")
			var holders []*fileagent.File
			for index := range int64(3) {
				holders = append(holders, f.startProcess(0).openFile("doc", os.O_RDWR))
				if index != 1 { // The second inode has no lock.
					require.NoError(t, holders[index].Lock(newByteLock(index, false)))
				}
				f.hosts[1].runScript(fmt.Sprintf("printf %[1]d > doc; ln doc link%[1]d", index))
				f.waitForObject("doc", strconv.FormatInt(index, 10))
				f.waitForObject(fmt.Sprintf("link%d", index), strconv.FormatInt(index, 10))
				separate(f)
			}
			rival := f.hosts[1].openFile("doc", os.O_RDWR)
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
		expected               tree
	}{
		"put":           {"put", "true", tree{"doc": "object", "other": "base"}},
		"delete":        {"delete", "true", tree{"doc": "new", "other": "base"}},
		"removed link":  {"put", "rm other", tree{"doc": "object"}},
		"replaced link": {"put", "printf next > next; mv next other", tree{"doc": "object", "other": "next"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.createLinkedFile()
			file := f.hosts[0].startWrite("doc", os.O_WRONLY, "ED")
			separationByName[test.separation](f)
			f.hosts[0].runScript(test.beforeSave)
			require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte("I")), file.Close()))
			test.expected["doc.conflict"] = "EDIe"
			f.waitForTree(test.expected)
		})
	}
}
