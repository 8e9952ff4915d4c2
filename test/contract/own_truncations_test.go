package contract

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSaveKeepsATruncationByNameOfItsOwnProcess(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def check_truncation(name, flags, content, size, is_locked=False):
    write_file(local + name, b"0123456789")
    descriptor = os.open(local + name, os.O_RDWR | flags)
    if is_locked:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, content)
    os.truncate(local + name, size)
    require_equal((os.fstat(descriptor).st_size, len(send_file(descriptor))), (size, size))
    assert content[:1] not in read_file(remote + name) or not content, "the truncation has published the writes"
    os.fsync(descriptor)
    os.close(descriptor)

check_truncation("edited", 0, b"abc", 3)
check_truncation("partly cut", 0, b"abcde", 2)
check_truncation("locked", 0, b"abc", 3, is_locked=True)
check_truncation("rewritten", os.O_TRUNC, b"abcde", 2)
check_truncation("extended", os.O_TRUNC, b"ab", 12)
check_truncation("preallocated", os.O_TRUNC, b"", 12)

write_file(local + "appended", b"old")
descriptor = os.open(local + "appended", os.O_WRONLY | os.O_TRUNC)
write_file(local + "appended", b"abc", os.O_APPEND)
os.truncate(local + "appended", 2)
os.close(descriptor)

write_file(local + "mapped", b"0123456789")
mapping = mmap.mmap(os.open(local + "mapped", os.O_RDWR), 0)
mapping[:5] = b"abcde"
os.truncate(local + "mapped", 3)
mapping.flush()`)
	f.WaitForTree(e2e.Tree{
		"edited": "abc", "partly cut": "ab", "locked": "abc", "rewritten": "ab", "mapped": "abc", "appended": "ab",
		"extended": "ab" + string(make([]byte, 10)), "preallocated": string(make([]byte, 12)),
	})
}

func TestTruncationOfAnOpenDescriptorOutlastsAppendsByName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript(`printf old | tee locked plain rewritten
(flock 9; printf a >> locked; printf b >> locked) 9> locked
exec 3> plain; printf a >> plain; printf b >> plain; printf c >> plain; exec 3>&-
exec 3> rewritten; printf a >> rewritten; printf new > rewritten; printf b >> rewritten; exec 3>&-
truncate -s 2 sparse; exec 3> sparse; printf a >> sparse; exec 3>&-`)
	f.WaitForTree(e2e.Tree{"locked": "ab", "plain": "abc", "rewritten": "newb", "sparse": "a"})
}

func TestAppendByNameOutlastsAnEarlierExtensionAndTruncation(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "log", b"old")
extender = os.open(local + "log", os.O_WRONLY)
os.ftruncate(extender, 9000)
truncator = os.open(local + "log", os.O_WRONLY | os.O_TRUNC)
write_file(local + "log", b"record", os.O_APPEND)
os.close(extender)
os.close(truncator)`)
	f.WaitForTree(e2e.Tree{"log": "record"})
}

func TestLaterTruncationRemovesAnExtensionByName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def check_truncation(name, first_flags, second_flags, size=None):
    write_file(local + name, b"old")
    first = os.open(local + name, os.O_WRONLY | os.O_TRUNC | first_flags)
    os.truncate(local + name, 9000)
    require_equal(os.fstat(first).st_size, 9000)
    second = os.open(local + name, os.O_WRONLY | second_flags)
    if size is not None:
        os.ftruncate(second, size)
    os.write(first, b"new")
    os.close(first)
    os.close(second)

check_truncation("rewritten", 0, os.O_TRUNC)
check_truncation("appended", os.O_APPEND, os.O_TRUNC)
check_truncation("emptied", 0, 0, 0)
check_truncation("shortened", 0, 0, 5)`)
	f.WaitForTree(e2e.Tree{"rewritten": "new", "appended": "new", "emptied": "new", "shortened": "new\x00\x00"})
}

func TestLaterChangesUseTheOffsetsOfATruncationThatAppendsHaveFollowed(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def open_log(name):
    write_file(local + name, b"old")
    truncator = os.open(local + name, os.O_WRONLY | os.O_TRUNC)
    write_file(local + name, b"new", os.O_APPEND)
    return truncator

truncator = open_log("resized")
other = os.open(local + "resized", os.O_WRONLY)
require_equal(os.fstat(other).st_size, 3)
os.ftruncate(other, 2)
os.fsync(truncator)
os.close(other)
os.close(truncator)

truncator = open_log("overwritten")
write_file(local + "overwritten", b"N", 0)
write_file(local + "overwritten", b"er", os.O_APPEND)
os.truncate(local + "overwritten", 4)
os.close(truncator)

write_file(local + "earlier open", b"")
other = os.open(local + "earlier open", os.O_WRONLY)
truncator = open_log("earlier open")
os.ftruncate(other, 2)
os.close(other)
os.close(truncator)`)
	f.Hosts[0].RunScript(`printf old > child; exec 3> child; printf new >> child; truncate -s 2 child; exec 3>&-`)
	f.WaitForTree(e2e.Tree{"resized": "ne", "overwritten": "Newe", "earlier open": "ne", "child": "ne"})
}

// On a local disk the appended bytes follow the unsaved size, so these changes remove none of them.
func TestChangeThatCanRemoveDisplacedAppendsLeavesARetainedCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "truncated", b"old")
rewriter = os.open(local + "truncated", os.O_WRONLY | os.O_TRUNC)
os.write(rewriter, b"1")
write_file(local + "truncated", b"new", os.O_APPEND)
os.truncate(local + "truncated", 4)
os.close(rewriter)

write_file(local + "overwritten", b"")
extender = os.open(local + "overwritten", os.O_WRONLY)
os.ftruncate(extender, 3)
write_file(local + "overwritten", b"new", os.O_APPEND)
write_file(local + "overwritten", b"123", 0)
os.close(extender)

write_file(local + "extended meanwhile", b"")
extender = os.open(local + "extended meanwhile", os.O_WRONLY)
os.ftruncate(extender, 4)
write_file(local + "extended meanwhile", b"new", os.O_APPEND)
editor = os.open(local + "extended meanwhile", os.O_WRONLY)
os.write(editor, b"123")
os.fsync(extender)
os.close(editor)
os.close(extender)

write_file(local + "unsaved", b"old")
appender = os.open(local + "unsaved", os.O_WRONLY | os.O_APPEND)
os.ftruncate(appender, 4)
truncator = os.open(local + "unsaved", os.O_WRONLY | os.O_TRUNC)
os.write(appender, b"new")
os.truncate(local + "unsaved", 3)
os.close(appender)
os.close(truncator)`)
	f.RequireRetainedCopies(e2e.RetainedCopies{
		"truncated": {"oldnew"}, "overwritten": {"new"}, "unsaved": {"\x00\x00\x00\x00new"},
		"extended meanwhile": {"new\x00"},
	})
}

func TestTruncationOfAppendsToAConflictCopyLeavesARetainedCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "log", b"old")
appender = os.open(local + "log", os.O_WRONLY | os.O_TRUNC | os.O_APPEND)
os.write(appender, b"first")
os.ftruncate(appender, 9)
write_file(local + "log", b"1")
os.write(appender, b"new")
os.ftruncate(appender, 4)
os.close(appender)`)
	f.RunTool("sync", f.Directory)
	copies, err := f.ReadRetainedCopies()
	require.NoError(t, err)
	require.Contains(t, slices.Concat(slices.Collect(maps.Values(copies))...), "first\x00\x00\x00\x00new")
}

func TestKnownBugTruncationAfterALostRewriteRemovesAppendedBytes(t *testing.T) {
	devclustertest.ExpectViolation(t, "truncation after a lost rewrite", e2e.UseSharedCluster(t).FindViolation("123n", `
write_file(local + "log", b"old")
rewriter = os.open(local + "log", os.O_WRONLY | os.O_TRUNC)
write_file(local + "log", b"abc", os.O_APPEND)
os.write(rewriter, b"123")
os.close(rewriter)
write_file(local + "log", b"new", os.O_APPEND)
os.truncate(local + "log", 4)
print(read_file(local + "log").decode())`))
}

func TestLockHolderShortensItsExtensionByName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "table", b"old")
descriptor = os.open(local + "table", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.pwrite(descriptor, b"new", 3)
os.truncate(local + "table", 4096)
os.ftruncate(descriptor, 7)
os.close(descriptor)
require_equal(read_file(remote + "table"), b"oldnew\0")`)
}

func TestEarlierTruncationRemovesNoBytesThatItsHandleHasFollowed(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "table", b"")
extender = os.open(local + "table", os.O_WRONLY)
os.ftruncate(extender, 4)
truncator = os.open(local + "table", os.O_WRONLY | os.O_TRUNC)
write_file(local + "table", b"new", 0)
os.ftruncate(truncator, 5)
os.close(extender)
os.close(truncator)`)
	f.WaitForTree(e2e.Tree{"table": "new\x00\x00"})
}

func TestWriteAfterATruncationByNameRestoresNoRemovedByte(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
for name, flags in {"edited": os.O_RDWR, "rewritten": os.O_WRONLY | os.O_TRUNC, "created": os.O_WRONLY}.items():
    if name != "created":
        write_file(local + name, b"old content")
    descriptor = os.open(local + name, flags | os.O_CREAT)
    os.lseek(descriptor, 0, os.SEEK_END)
    os.write(descriptor, b"discarded")
    os.truncate(local + name, 0)
    os.pwrite(descriptor, b"final", 0)
    os.close(descriptor)`)
	f.WaitForTree(e2e.Tree{"edited": "final", "rewritten": "final", "created": "final"})
}

func TestTruncationByNameDoesNotConflictWithItsOwnEarlierSaves(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
write_file(local + "log", b"old")
truncator = os.open(local + "log", os.O_WRONLY | os.O_TRUNC)
write_file(local + "log", b"record", os.O_APPEND)
editor = os.open(local + "log", os.O_RDWR)
os.write(editor, b"new")
os.close(editor)
os.truncate(local + "log", 0)
os.close(truncator)
require_equal(os.listdir(local), ["log"])`)
	f.WaitForTree(e2e.Tree{"log": ""})
}

func TestKnownBugResizeAfterTwoExtensionsByNameBecomesAConflictCopy(t *testing.T) {
	devclustertest.ExpectViolation(t, "resize after two extensions by name", e2e.UseSharedCluster(t).FindViolation("3", `
write_file(local + "log", b"old")
first = os.open(local + "log", os.O_WRONLY | os.O_APPEND)
os.ftruncate(first, 0)
os.truncate(local + "log", 9000)
second = os.open(local + "log", os.O_WRONLY | os.O_TRUNC)
write_file(local + "log", b"record", os.O_APPEND)
os.truncate(local + "log", 9000)
os.ftruncate(first, 3)
os.close(first)
os.close(second)
print(len(read_file(local + "log")))`))
}

func TestKnownBugTruncationByNameBelowAnUnsavedWriteRestoresRemovedBytes(t *testing.T) {
	devclustertest.ExpectViolation(t, "truncation below a write", e2e.UseSharedCluster(t).FindViolation("000000", `
write_file(local + "table", b"old")
rewriter = os.open(local + "table", os.O_RDWR | os.O_TRUNC)
os.pwrite(rewriter, b"new", 5000)
os.truncate(local + "table", 3)
os.fsync(rewriter)
os.close(rewriter)
print(read_file(local + "table").hex())`))
}
