package test

import (
	"errors"
	"os"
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
