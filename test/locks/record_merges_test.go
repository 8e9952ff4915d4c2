package locks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// editFirstRecord leaves an unsaved edit of "table" under a lock in editor.
const editFirstRecord = `
write_file(local + "table", b"aabb")
editor = os.open(local + "table", os.O_RDWR)
fcntl.lockf(editor, fcntl.LOCK_EX, 2)
os.write(editor, b"AA")
`

func TestLockedEditMergesWithAnUnlockedAppendOfAnotherHost(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(editFirstRecord + `
write_file(remote + "table", b"cc", os.O_APPEND)
os.fsync(editor)
require_equal(os.pread(editor, 9, 0), b"AAbbcc")`)
	f.WaitForTree(e2e.Tree{"table": "AAbbcc"})
}

func TestLockedExtensionDoesNotOverwriteAnUnlockedAppendOfAnotherHost(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(editFirstRecord + `
os.pwrite(editor, b"CC", 4)
write_file(remote + "table", b"cc", os.O_APPEND)
require_eio(lambda: os.fsync(editor))`)
	f.WaitForTree(e2e.Tree{"table": "aabbcc", "table.conflict": "AAbbCC"})
}

func TestKnownBugLockedEditLosesToAnUnlockedAppendBesideAnotherLockedEdit(t *testing.T) {
	program := editFirstRecord + `
other = os.open(remote + "table", os.O_RDWR)
fcntl.lockf(other, fcntl.LOCK_EX, 2, 2)
os.pwrite(other, b"BB", 2)
os.close(other)
write_file(remote + "table", b"cc", os.O_APPEND)
try:
    os.fsync(editor)
except OSError as error:
    require_equal(error.errno, errno.EIO)
print(read_file(remote + "table").decode())`
	devclustertest.ExpectViolation(t, "locked edit beside an append and an edit",
		e2e.UseSharedCluster(t).FindViolation("AABBcc", program))
}

// The export fills the hole with zeros, which a gateway sends as inline bytes because the file is small.
func TestLockAdvancesAWriterWhoseRecordIsAHoleInTheExport(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("table", "aa")
	writer := f.StartSuspendedPython(`
writer = os.open("table", os.O_RDWR)
fcntl.lockf(writer, fcntl.LOCK_EX, 2, 2)
os.pwrite(writer, b"bb", 2)
suspend_program()
fcntl.lockf(writer, fcntl.LOCK_EX, 2)
require_equal(os.pread(writer, 9, 0), b"AAbbcc")
os.close(writer)`)
	f.RunPython(`
other = os.open(remote + "table", os.O_RDWR)
for offset, record in (0, b"AA"), (4, b"cc"):
    fcntl.lockf(other, fcntl.LOCK_EX, 2, offset)
    os.pwrite(other, record, offset)
os.close(other)`)
	f.RunTool("sync", f.Directory)
	require.NoError(t, writer.FinishScript())
	f.WaitForTree(e2e.Tree{"table": "AAbbcc"})
}

// truncateLastRecord leaves an unsaved truncation of "table" under a lock in truncator. Another host has then saved the
// record at offset.
const truncateLastRecord = `
write_file(local + "table", b"aabbcc")
truncator, other = os.open(local + "table", os.O_RDWR), os.open(remote + "table", os.O_RDWR)
fcntl.lockf(truncator, fcntl.LOCK_EX, 0, 4)
os.ftruncate(truncator, 4)
fcntl.lockf(other, fcntl.LOCK_EX, 2)
os.pwrite(other, b"XX", offset)
os.close(other)
`

func TestLockedTruncationMergesWithAnEarlierSaveOfAnotherRecord(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython("offset = 0" + truncateLastRecord + "os.close(truncator)")
	f.WaitForTree(e2e.Tree{"table": "XXbb"})
}

func TestLockedTruncationLosesToAnEarlierSaveOfItsTail(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython("offset = 4" + truncateLastRecord + "require_eio(lambda: os.close(truncator))")
	f.WaitForTree(e2e.Tree{"table": "aabbXX", "table.conflict": "aabb"})
}

func TestLockedTruncationOutlastsALockAfterTheExportOfAnotherRecord(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("table", "aabbcc")
	truncator := f.StartSuspendedPython(`
truncator = os.open("table", os.O_RDWR)
fcntl.lockf(truncator, fcntl.LOCK_EX, 0, 4)
os.ftruncate(truncator, 4)
suspend_program()
fcntl.lockf(truncator, fcntl.LOCK_EX, 2)
require_equal(os.pread(truncator, 9, 0), b"XXbb")
os.close(truncator)`)
	f.RunPython(`
other = os.open(remote + "table", os.O_RDWR)
fcntl.lockf(other, fcntl.LOCK_EX, 2)
os.write(other, b"XX")
os.close(other)`)
	f.RunTool("sync", f.Directory)
	require.NoError(t, truncator.FinishScript())
	f.WaitForTree(e2e.Tree{"table": "XXbb"})
}

func TestLockHolderDoesNotOverwriteAnAppendThatItsSaveHasMerged(t *testing.T) {
	for name, change := range map[string]string{
		"write":      `os.pwrite(editor, b"CC", 4)`,
		"truncation": "os.ftruncate(editor, 0)",
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(editFirstRecord + `
os.pread(editor, 9, 0)
write_file(remote + "table", b"cc", os.O_APPEND)
os.fsync(editor)
` + change + `
os.pwrite(editor, b"XX", 0)
require_eio(lambda: os.fsync(editor))
require_equal(read_file(remote + "table"), b"AAbbcc")`)
		})
	}
}

// The first holder writes outside its lock. A host cannot tell the zeros from an exported hole.
func TestKnownBugLockedExtensionOverwritesAnotherHoldersZeros(t *testing.T) {
	devclustertest.ExpectViolation(t, "record of zeros", e2e.UseSharedCluster(t).FindViolation("2", editFirstRecord+`
os.pwrite(editor, b"CC", 4)
other = os.open(remote + "table", os.O_RDWR)
fcntl.lockf(other, fcntl.LOCK_EX, 2, 4)
os.pwrite(other, bytes(2), 4)
os.close(other)
try:
    os.fsync(editor)
except OSError as error:
    require_equal(error.errno, errno.EIO)
print(len(os.listdir(remote)))`))
}

// The later save splits the exported extent at the edge of the hole.
func TestLockAdvancesAWriterWhoseExportedHoleIsBesideANewerRecord(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("table", "aa")
	writer := f.StartSuspendedPython(`
writer = os.open("table", os.O_RDWR)
fcntl.lockf(writer, fcntl.LOCK_EX, 2, 2)
os.pwrite(writer, b"bb", 2)
suspend_program()
fcntl.lockf(writer, fcntl.LOCK_EX, 2)
require_equal(os.pread(writer, 9, 0), b"AAbbcc")`)
	const saveRecord = `
other = os.open(remote + "table", os.O_RDWR)
fcntl.lockf(other, fcntl.LOCK_EX, 2, offset)
os.pwrite(other, record, offset)
os.close(other)`
	f.RunPython(`offset, record = 4, b"cc"` + saveRecord)
	f.RunTool("sync", f.Directory)
	f.HoldExports("table")
	f.RunPython(`offset, record = 0, b"AA"` + saveRecord)
	require.NoError(t, writer.FinishScript())
}
