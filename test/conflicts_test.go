package test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutBetweenTruncatingOpenAndCloseKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	file := f.hosts[0].startWrite("scan.pdf", os.O_WRONLY|os.O_TRUNC, "file")
	f.putObject("scan.pdf", "object")
	require.NoError(t, file.Close())
	f.waitForTree(tree{"scan.pdf": "object", "scan.conflict.pdf": "file"})
	require.Equal(t, []string{"base", "object"}, f.readAllVersions()["scan.pdf"])
	require.Regexp(t, `(?s)"original_path": ?"`+f.directory+`/scan.pdf".*"host": ?"h0".*"cause": ?"\w`, f.runTool("conflicts", "list", f.directory))
}

func TestPutBetweenSaveAndExportKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	release := f.holdExports("scan")
	f.hosts[0].writeFile("scan.pdf", "file")
	f.waitForHeldRequests(true)
	f.putObject("scan.pdf", "object")
	release()
	f.waitForTree(tree{"scan.pdf": "object", "scan.conflict.pdf": "file"})
}

func TestPutBetweenLockAndSaveKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	file := f.hosts[0].openFile("scan.pdf", os.O_RDWR)
	require.NoError(t, file.Lock(exclusiveFlock))
	f.importObject("scan.pdf", "object")
	requireHandleContent(t, file, "base")
	require.NoError(t, file.WriteAll([]byte("c")))
	require.NoError(t, file.Unlock(exclusiveFlock))
	f.waitForTree(tree{"scan.pdf": "object", "scan.conflict.pdf": "case"})
}

func TestPutAgainstUnsavedCreationKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	file := f.hosts[0].startWrite("scan.pdf", os.O_WRONLY|os.O_CREATE|os.O_EXCL, "file")
	f.importObject("scan.pdf", "object")
	require.NoError(t, file.Close())
	f.waitForTree(tree{"scan.pdf": "object", "scan.conflict.pdf": "file"})
}

func TestConflictCopyOfPartialWriteIsOldVersionPlusEdit(t *testing.T) {
	f := useSharedCluster(t)
	base, edit, object := generateContent(1, 8192), generateContent(2, 4096), generateContent(3, 8192)
	f.importObject("scan.pdf", base)
	file := f.hosts[0].startWrite("scan.pdf", os.O_WRONLY, edit)
	f.putObject("scan.pdf", object)
	require.NoError(t, file.Sync())
	f.waitForTree(tree{"scan.pdf": object, "scan.conflict.pdf": edit + base[4096:]})
}

func TestPutBetweenTemporaryFileAndRenameKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	for _, name := range []string{"imported", "pending"} {
		f.importObject(name, "base")
		f.hosts[0].writeFile(name+".tmp", "file")
	}
	f.importObject("imported", "object")
	f.putObject("pending", "object")
	require.NoError(t, f.hosts[0].Rename("pending.tmp", "pending"))
	require.NoError(t, f.hosts[0].Rename("imported.tmp", "imported"))
	f.waitForTree(tree{"imported": "object", "imported.conflict": "file", "pending": "object", "pending.conflict": "file"})
}

// Another host stands for the same host after its lease has expired.
func TestTemporaryFileRenamedUnderAnotherLeaseKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("scan.tmp", "file")
	f.importObject("scan", "object")
	require.NoError(t, f.hosts[1].Rename("scan.tmp", "scan"))
	f.waitForTree(tree{"scan": "object", "scan.conflict": "file"})
}

func TestDeleteAgainstUnexportedSaveLeavesOnlyConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	release := f.holdExports("scan")
	f.hosts[0].writeFile("scan.pdf", "file")
	f.deleteObject("scan.pdf")
	release()
	f.waitForTree(tree{"scan.conflict.pdf": "file"})
}

func TestDeleteAgainstUnsavedWriteLeavesOnlyConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	file := f.hosts[0].startWrite("scan.pdf", os.O_WRONLY, "file")
	f.deleteObject("scan.pdf")
	f.waitForTree(tree{})
	require.NoError(t, file.Close())
	f.waitForTree(tree{"scan.conflict.pdf": "file"})
}

func TestPutAgainstUnexportedUnlinkOrRenameKeepsTheName(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("unlinked", "base")
	f.importObject("renamed", "base")
	release := f.holdExports("")
	require.NoError(t, f.hosts[0].Unlink("unlinked"))
	require.NoError(t, f.hosts[0].Rename("renamed", "destination"))
	f.putObject("unlinked", "object")
	f.putObject("renamed", "object")
	release()
	f.waitForTree(tree{"unlinked": "object", "renamed": "object", "destination": "base"})
}

func TestUploadThatSpansAnExportKeepsBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	upload := "upload"
	if getExternalStore() != nil {
		upload = generateContent(1, 12<<20) // The size gives the save and its export 14 s on a loaded machine.
	}
	_, err := f.bucket.PutMultipart(t.Context(), "scan.pdf", []byte(upload), func() {
		f.hosts[0].writeFile("scan.pdf", "file")
		f.waitForObject("scan.pdf", "file")
	})
	require.NoError(t, err)
	if current, _ := f.bucket.GetObject(t.Context(), "scan.pdf", ""); string(current) == upload && getExternalStore() != nil {
		// A store that ranks uploads by completion makes this a PUT that may have begun before the save.
		f.waitForTree(tree{"scan.pdf": upload, "scan.conflict.pdf": "file"})
		return
	}
	f.waitForTree(tree{"scan.pdf": "file", "scan.conflict.pdf": upload})
}

// waitForRestoredVersion waits for scan.pdf, which a delete of the gateway has shadowed. If a failover
// or a timeout hid the reply to that delete, the documented outcome is a conflict copy instead.
func (f *fixture) waitForRestoredVersion(body string) {
	f.waitUntil(func() error {
		if f.compareBothSides(tree{"scan.conflict.pdf": body}) == nil {
			return nil
		}
		return f.compareBothSides(tree{"scan.pdf": body})
	})
}

func TestUploadThatSpansAnUnlinkIsRestored(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	_, err := f.bucket.PutMultipart(t.Context(), "scan.pdf", []byte("upload"), func() {
		require.NoError(t, f.hosts[0].Unlink("scan.pdf"))
		f.waitForTree(tree{})
	})
	require.NoError(t, err)
	f.waitForRestoredVersion("upload")
}

// A PUT of identical bytes has the same ETag, so the gateway's stale If-Match passes.
func TestPutOfIdenticalBytesSurvivesDelayedDelete(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	release := f.holdExports("scan")
	require.NoError(t, f.hosts[0].Unlink("scan.pdf"))
	f.waitForHeldRequests(true)
	f.putObject("scan.pdf", "base")
	release()
	f.waitUntil(func() error {
		versions, err := f.bucket.ListVersions(t.Context())
		if err == nil && len(versions["scan.pdf"]) < 3 {
			return errors.New("the delete marker does not exist yet")
		}
		return err
	})
	f.waitForRestoredVersion("base")
}

func TestSecondSaveFromOneBaseBecomesConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	for name, secondWriter := range map[string]*process{"same-host": f.startProcess(0), "other-host": f.hosts[1]} {
		f.hosts[0].writeFile(name, "....")
		first := f.hosts[0].startWrite(name, os.O_WRONLY, "11")
		second := secondWriter.startWrite(name, os.O_WRONLY, "2")
		require.NoError(t, first.Close())
		require.ErrorIs(t, second.Close(), syscall.EIO)
	}
	f.waitForTree(tree{"same-host": "11..", "same-host.conflict": "2...", "other-host": "11..", "other-host.conflict": "2..."})
}

func TestLosingHandleSavesToSameCopyUntilItLocks(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "....")
	file := f.hosts[0].startWrite("scan.pdf", os.O_RDWR, "1")
	f.putObject("scan.pdf", "object")
	require.NoError(t, file.Sync())
	f.waitForTree(tree{"scan.pdf": "object", "scan.conflict.pdf": "1..."})
	require.NoError(t, errors.Join(file.WriteAll([]byte("2")), file.Sync()))
	f.waitForTree(tree{"scan.pdf": "object", "scan.conflict.pdf": "12.."})

	require.NoError(t, file.Lock(exclusiveFlock))
	requireHandleContent(t, file, "object")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("O")), file.Close()))
	f.waitForTree(tree{"scan.pdf": "Object", "scan.conflict.pdf": "12.."})
}

func TestConflictCopyOfLongestNameFitsTheLimit(t *testing.T) {
	f := useSharedCluster(t)
	name := "n" + strings.Repeat("é", 125) + ".pdf"
	f.importObject(name, "base")
	file := f.hosts[0].startWrite(name, os.O_WRONLY, "file")
	f.importObject(name, "object")
	require.NoError(t, file.Close())
	names, err := f.hosts[1].ListTree(".")
	require.NoError(t, err)
	require.Len(t, names, 2)
	require.Regexp(t, `^né+\.conflict-\d{8}T\d{6}Z-h0-[0-9a-z]+\.pdf$`, names[0])
	require.LessOrEqual(t, len(names[0]), 255)
	f.waitForTree(tree{name: "object", names[0]: "file"})
}

func TestAlternatingWritesLeaveNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	for host := range f.hosts {
		// The open checks the bucket, so the test does not wait for the import.
		f.putObject("scan.pdf", "object")
		f.startProcess(host).writeFile("scan.pdf", "file")
		f.waitForTree(tree{"scan.pdf": "file"})
	}
}

func TestConcurrentTruncatingWritesOfEmptyFileKeepBothBodies(t *testing.T) {
	f := useSharedCluster(t)
	first := f.hosts[0].startWrite("report", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, "first body")
	second := f.hosts[1].startWrite("report", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, "second")
	require.NoError(t, errors.Join(first.Close(), second.Close()))
	f.waitForTree(tree{"report": "first body", "report.conflict": "second"})
}

func TestAppendDoesNotMergeAcrossPut(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("log", "base")
	file := f.hosts[0].startWrite("log", os.O_WRONLY|os.O_APPEND, "+file")
	f.importObject("log", "object")
	require.NoError(t, file.Close())
	f.waitForTree(tree{"log": "object", "log.conflict": "base+file"})
}

func TestAttributeChangeDoesNotRevertUnseenPut(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("scan.pdf", "base")
	release := f.holdExports("scan")
	f.hosts[0].runScript("chmod 600 scan.pdf")
	f.waitForHeldRequests(true)
	f.putObject("scan.pdf", "object")
	release()
	f.waitForTree(tree{"scan.pdf": "object"})
}

func TestConflictCopyStaysInDirectoryThatObjectDeleteEmptied(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("claims/17/scan.pdf", "base")
	file := f.hosts[0].startWrite("claims/17/scan.pdf", os.O_WRONLY, "file")
	f.deleteObject("claims/17/scan.pdf")
	f.waitForTree(tree{})
	require.NoError(t, file.Close())
	f.waitForTree(tree{"claims/17/scan.conflict.pdf": "file"})
}
