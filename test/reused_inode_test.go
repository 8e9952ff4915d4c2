package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewKeyIgnoresPermissionsOfDeletedFileThatWasLocked(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("other", "keeps the directory")
	f.hosts[0].runScript("umask 0; printf old > doc")
	f.waitForObject("doc", "old")
	file := f.hosts[0].openFile("doc", os.O_RDONLY)
	require.NoError(t, errors.Join(file.Lock(exclusiveFlock), file.Unlock(exclusiveFlock)))
	f.deleteObject("doc")
	f.waitForAbsence(0, "doc")
	f.importObject("doc", "new")
	f.importObject("control", "new")
	f.hosts[0].runScript(`test "$(stat -c %a doc)" = "$(stat -c %a control)"`)
}

func TestNewFileWithReusedInodeIsVisibleBeforeItsFirstSave(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "old")
	require.NoError(t, f.hosts[1].openFile("doc", os.O_RDONLY).Lock(exclusiveFlock))
	f.deleteObject("doc")
	f.waitForAbsence(0, "doc")
	writer := f.hosts[0].openFile("doc", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(writer.WriteRange(4, []byte("body")), writer.WriteRange(0, []byte("HEAD"))))
	requireHandleContent(t, f.hosts[0].openFile("doc", os.O_RDONLY), "HEADbody")
}

func TestOldDescriptorDoesNotReachPrivateObjectAtItsName(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("umask 0; printf old > doc")
	f.waitForObject("doc", "old")
	file := f.hosts[0].openFile("doc", os.O_RDWR)
	require.NoError(t, file.Lock(exclusiveFlock))
	f.deleteObject("doc")
	f.waitForAbsence(0, "doc")
	f.putObjectWithUserMetadata("doc", "secret", map[string]string{"file-permissions": "0100600"})
	f.waitForTree(tree{"doc": "secret"})
	require.NoError(t, file.Unlock(exclusiveFlock))
	require.ErrorIs(t, file.Lock(exclusiveFlock), syscall.EIO)
	requireHandleContent(t, file, "old")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("XXX")), file.Close()))
	f.waitForTree(tree{"doc": "secret", "doc.conflict": "XXX"})
}
