package contract

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutBetweenTruncatingOpenAndCloseKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	file := f.Hosts[0].StartWrite("scan.pdf", os.O_WRONLY|os.O_TRUNC, "file")
	f.PutObject("scan.pdf", "object")
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"scan.pdf": "object", "scan.conflict.pdf": "file"})
	require.Equal(t, []string{"base", "object"}, f.ReadAllVersions()["scan.pdf"])
	require.Regexp(t, `(?s)"original_path": ?"`+f.Directory+`/scan.pdf".*"host": ?"h0".*"cause": ?"\w`,
		f.RunTool("conflicts", "list", f.Directory))
}

func TestPutBetweenSaveAndExportKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	release := f.HoldExports("scan")
	f.Hosts[0].MustWriteFile("scan.pdf", "file")
	f.WaitForHeldRequests(true)
	f.PutObject("scan.pdf", "object")
	release()
	f.WaitForTree(e2e.Tree{"scan.pdf": "object", "scan.conflict.pdf": "file"})
}

func TestPutBetweenLockAndSaveKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	file := f.Hosts[0].OpenFile("scan.pdf", os.O_RDWR)
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	f.ImportObject("scan.pdf", "object")
	e2e.RequireHandleContent(t, file, "base")
	require.NoError(t, file.WriteAll([]byte("c")))
	require.NoError(t, file.Unlock(e2e.ExclusiveFlock))
	f.WaitForTree(e2e.Tree{"scan.pdf": "object", "scan.conflict.pdf": "case"})
}

func TestPutAgainstUnsavedCreationKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	file := f.Hosts[0].StartWrite("scan.pdf", os.O_WRONLY|os.O_CREATE|os.O_EXCL, "file")
	f.ImportObject("scan.pdf", "object")
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"scan.pdf": "object", "scan.conflict.pdf": "file"})
}

func TestConflictCopyOfPartialWriteIsOldVersionPlusEdit(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base, edit, object := e2e.GenerateContent(1, 8192), e2e.GenerateContent(2, 4096), e2e.GenerateContent(3, 8192)
	f.ImportObject("scan.pdf", base)
	file := f.Hosts[0].StartWrite("scan.pdf", os.O_WRONLY, edit)
	f.PutObject("scan.pdf", object)
	require.NoError(t, file.Sync())
	f.WaitForTree(e2e.Tree{"scan.pdf": object, "scan.conflict.pdf": edit + base[4096:]})
}

func TestPutBetweenTemporaryFileAndRenameKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, name := range []string{"imported", "pending"} {
		f.ImportObject(name, "base")
		f.Hosts[0].MustWriteFile(name+".tmp", "file")
	}
	f.ImportObject("imported", "object")
	f.PutObject("pending", "object")
	require.NoError(t, f.Hosts[0].Rename("pending.tmp", "pending"))
	require.NoError(t, f.Hosts[0].Rename("imported.tmp", "imported"))
	f.WaitForTree(e2e.Tree{
		"imported": "object", "imported.conflict": "file", "pending": "object", "pending.conflict": "file",
	})
}

// Another host stands for the same host after its lease has expired.
func TestTemporaryFileRenamedUnderAnotherLeaseKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("scan.tmp", "file")
	f.ImportObject("scan", "object")
	require.NoError(t, f.Hosts[1].Rename("scan.tmp", "scan"))
	f.WaitForTree(e2e.Tree{"scan": "object", "scan.conflict": "file"})
}

func TestDeleteAgainstUnexportedSaveLeavesOnlyConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	release := f.HoldExports("scan")
	f.Hosts[0].MustWriteFile("scan.pdf", "file")
	f.DeleteObject("scan.pdf")
	release()
	f.WaitForTree(e2e.Tree{"scan.conflict.pdf": "file"})
}

func TestDeleteAgainstUnsavedWriteLeavesOnlyConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	file := f.Hosts[0].StartWrite("scan.pdf", os.O_WRONLY, "file")
	f.DeleteObject("scan.pdf")
	f.WaitForTree(e2e.Tree{})
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"scan.conflict.pdf": "file"})
}

func TestPutAgainstUnexportedUnlinkOrRenameKeepsTheName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("unlinked", "base")
	f.ImportObject("renamed", "base")
	release := f.HoldExports("")
	require.NoError(t, f.Hosts[0].Unlink("unlinked"))
	require.NoError(t, f.Hosts[0].Rename("renamed", "destination"))
	f.PutObject("unlinked", "object")
	f.PutObject("renamed", "object")
	release()
	f.WaitForTree(e2e.Tree{"unlinked": "object", "renamed": "object", "destination": "base"})
}

func TestUploadThatSpansAnExportKeepsBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	upload := "upload"
	if e2e.GetExternalStore() != nil {
		upload = e2e.GenerateContent(1, 12<<20) // The size gives the save and its export 14 s on a loaded machine.
	}
	_, err := f.Bucket.PutMultipart(t.Context(), "scan.pdf", []byte(upload), func() {
		f.Hosts[0].MustWriteFile("scan.pdf", "file")
		f.WaitForObject("scan.pdf", "file")
	})
	require.NoError(t, err)
	if current, _ := f.Bucket.GetObject(t.Context(), "scan.pdf", ""); string(current) == upload &&
		e2e.GetExternalStore() != nil {
		// A store that ranks uploads by completion makes this a PUT that may have begun before the save.
		f.WaitForTree(e2e.Tree{"scan.pdf": upload, "scan.conflict.pdf": "file"})
		return
	}
	f.WaitForTree(e2e.Tree{"scan.pdf": "file", "scan.conflict.pdf": upload})
}

// waitForRestoredVersion waits for scan.pdf, which a delete of the gateway has shadowed. If a failover
// or a timeout hid the reply to that delete, the documented outcome is a conflict copy instead.
func waitForRestoredVersion(f *e2e.Fixture, body string) {
	f.WaitUntil(func() error {
		if f.CompareBothSides(e2e.Tree{"scan.conflict.pdf": body}) == nil {
			return nil
		}
		return f.CompareBothSides(e2e.Tree{"scan.pdf": body})
	})
}

func TestUploadThatSpansAnUnlinkIsRestored(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	_, err := f.Bucket.PutMultipart(t.Context(), "scan.pdf", []byte("upload"), func() {
		require.NoError(t, f.Hosts[0].Unlink("scan.pdf"))
		f.WaitForTree(e2e.Tree{})
	})
	require.NoError(t, err)
	waitForRestoredVersion(f, "upload")
}

// A PUT of identical bytes has the same ETag, so the gateway's stale If-Match passes.
func TestPutOfIdenticalBytesSurvivesDelayedDelete(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	release := f.HoldExports("scan")
	require.NoError(t, f.Hosts[0].Unlink("scan.pdf"))
	f.WaitForHeldRequests(true)
	f.PutObject("scan.pdf", "base")
	release()
	f.WaitUntil(func() error {
		versions, err := f.Bucket.ListVersions(t.Context())
		if err == nil && len(versions["scan.pdf"]) < 3 {
			return errors.New("the delete marker does not exist yet")
		}
		return err
	})
	waitForRestoredVersion(f, "base")
}

func TestSecondSaveFromOneBaseBecomesConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for name, secondWriter := range map[string]*e2e.Process{"same-host": f.StartProcess(0), "other-host": f.Hosts[1]} {
		f.Hosts[0].MustWriteFile(name, "....")
		first := f.Hosts[0].StartWrite(name, os.O_WRONLY, "11")
		second := secondWriter.StartWrite(name, os.O_WRONLY, "2")
		require.NoError(t, first.Close())
		require.ErrorIs(t, second.Close(), syscall.EIO)
	}
	f.WaitForTree(e2e.Tree{
		"same-host": "11..", "same-host.conflict": "2...", "other-host": "11..", "other-host.conflict": "2...",
	})
}

func TestLosingHandleSavesToSameCopyUntilItLocks(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "....")
	file := f.Hosts[0].StartWrite("scan.pdf", os.O_RDWR, "1")
	f.PutObject("scan.pdf", "object")
	require.NoError(t, file.Sync())
	f.WaitForTree(e2e.Tree{"scan.pdf": "object", "scan.conflict.pdf": "1..."})
	require.NoError(t, errors.Join(file.WriteAll([]byte("2")), file.Sync()))
	f.WaitForTree(e2e.Tree{"scan.pdf": "object", "scan.conflict.pdf": "12.."})

	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, file, "object")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("O")), file.Close()))
	f.WaitForTree(e2e.Tree{"scan.pdf": "Object", "scan.conflict.pdf": "12.."})
}

func TestConflictCopyOfLongestNameFitsTheLimit(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	name := "n" + strings.Repeat("é", 125) + ".pdf"
	f.ImportObject(name, "base")
	file := f.Hosts[0].StartWrite(name, os.O_WRONLY, "file")
	f.ImportObject(name, "object")
	require.NoError(t, file.Close())
	names, err := f.Hosts[1].ListTree(".")
	require.NoError(t, err)
	require.Len(t, names, 2)
	require.Regexp(t, `^né+\.conflict-\d{8}T\d{6}Z-h0-[0-9a-z]+\.pdf$`, names[0])
	require.LessOrEqual(t, len(names[0]), 255)
	f.WaitForTree(e2e.Tree{name: "object", names[0]: "file"})
}

func TestAlternatingWritesLeaveNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	for host := range f.Hosts {
		// The open checks the bucket, so the test does not wait for the import.
		f.PutObject("scan.pdf", "object")
		f.StartProcess(host).MustWriteFile("scan.pdf", "file")
		f.WaitForTree(e2e.Tree{"scan.pdf": "file"})
	}
}

func TestConcurrentTruncatingWritesOfEmptyFileKeepBothBodies(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	first := f.Hosts[0].StartWrite("report", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, "first body")
	second := f.Hosts[1].StartWrite("report", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, "second")
	require.NoError(t, errors.Join(first.Close(), second.Close()))
	f.WaitForTree(e2e.Tree{"report": "first body", "report.conflict": "second"})
}

func TestAppendDoesNotMergeAcrossPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("log", "base")
	file := f.Hosts[0].StartWrite("log", os.O_WRONLY|os.O_APPEND, "+file")
	f.ImportObject("log", "object")
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"log": "object", "log.conflict": "base+file"})
}

func TestAttributeChangeDoesNotRevertUnseenPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("scan.pdf", "base")
	release := f.HoldExports("scan")
	f.Hosts[0].RunScript("chmod 600 scan.pdf")
	f.WaitForHeldRequests(true)
	f.PutObject("scan.pdf", "object")
	release()
	f.WaitForTree(e2e.Tree{"scan.pdf": "object"})
}

func TestConflictCopyStaysInDirectoryThatObjectDeleteEmptied(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("claims/17/scan.pdf", "base")
	file := f.Hosts[0].StartWrite("claims/17/scan.pdf", os.O_WRONLY, "file")
	f.DeleteObject("claims/17/scan.pdf")
	f.WaitForTree(e2e.Tree{})
	require.NoError(t, file.Close())
	f.WaitForTree(e2e.Tree{"claims/17/scan.conflict.pdf": "file"})
}
