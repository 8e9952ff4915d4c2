package contract

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestNewKeyIgnoresPermissionsOfDeletedFileThatWasLocked(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("other", "keeps the directory")
	f.Hosts[0].RunScript("umask 0; printf old > doc")
	f.WaitForObject("doc", "old")
	file := f.Hosts[0].OpenFile("doc", os.O_RDONLY)
	require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Unlock(e2e.ExclusiveFlock)))
	f.DeleteObject("doc")
	f.WaitForAbsence(0, "doc")
	f.ImportObject("doc", "new")
	f.ImportObject("control", "new")
	f.Hosts[0].RunScript(`test "$(stat -c %a doc)" = "$(stat -c %a control)"`)
}

func TestNewFileWithReusedInodeIsVisibleBeforeItsFirstSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "old")
	require.NoError(t, f.Hosts[1].OpenFile("doc", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	f.DeleteObject("doc")
	f.WaitForAbsence(0, "doc")
	writer := f.Hosts[0].OpenFile("doc", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(writer.WriteRange(4, []byte("body")), writer.WriteRange(0, []byte("HEAD"))))
	e2e.RequireHandleContent(t, f.Hosts[0].OpenFile("doc", os.O_RDONLY), "HEADbody")
}

func TestOldDescriptorDoesNotReachPrivateObjectAtItsName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("umask 0; printf old > doc")
	f.WaitForObject("doc", "old")
	file := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	f.DeleteObject("doc")
	f.WaitForAbsence(0, "doc")
	f.PutObjectWithUserMetadata("doc", "secret", map[string]string{"file-permissions": "0100600"})
	f.WaitForTree(e2e.Tree{"doc": "secret"})
	require.NoError(t, file.Unlock(e2e.ExclusiveFlock))
	require.ErrorIs(t, file.Lock(e2e.ExclusiveFlock), syscall.EIO)
	e2e.RequireHandleContent(t, file, "old")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("XXX")), file.Close()))
	f.WaitForTree(e2e.Tree{"doc": "secret", "doc.conflict": "XXX"})
}
