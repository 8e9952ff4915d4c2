package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestReopenOfAPathDescriptorDoesNotShareAnotherWritersHandle(t *testing.T) {
	// The mount does not recognize the lookup of open_tree, so that reopen reaches the node of the other writer.
	for name, openReference := range map[string]string{
		"openat": "os.open(path, os.O_PATH)", "openat2": "open_with_openat2(os.O_PATH)",
		"open_tree": "ctypes.CDLL(None).syscall(428, -100, path.encode(), 0)",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(e2e.PathDescriptorPrelude + `
write_file(path, b"0000")
for run_statement in (run_first, run_second):
    run_statement("reference = ` + openReference + `; descriptor = reopen_reference(os.O_RDWR)")
run_second("os.pwrite(descriptor, b'BBBB', 0)")
run_first("os.pwrite(descriptor, b'AA', 0)")
run_second("os.close(descriptor)")
run_first("os.pwrite(descriptor, b'AA', 2); require_eio(lambda: os.close(descriptor))")`)
			f.WaitForTree(e2e.Tree{"claim": "BBBB", "claim.conflict": "AAAA"})
		})
	}
}

func TestReopenAfterOpenat2DoesNotCutAnotherReadersSendfile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(e2e.PathDescriptorPrelude + `
write_file(path, b"A" * 8192)
run_first("reader = os.open(path, os.O_RDONLY)")
run_second("reference = open_with_openat2(os.O_PATH); writer = reopen_reference(os.O_WRONLY | os.O_TRUNC)")
run_first("require_equal(len(send_file(reader)), 8192)")`)
}

// One process of Samba serves all programs of a client, so its reopens are as separate as two opens by path.
func TestReopensOfPathDescriptorsByOneProcessHaveSeparateHandles(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	f.RunPython(e2e.PathDescriptorPrelude + `
write_file(path, b"0000")
descriptors = []
for _ in range(2):
    reference = os.open(path, os.O_PATH)
    descriptors.append(reopen_reference(os.O_RDWR))
first, second = descriptors
os.pwrite(second, b"BBBB", 0)
os.pwrite(first, b"AA", 0)
os.close(second)
os.pwrite(first, b"AA", 2)
require_eio(lambda: os.close(first))`)
	f.WaitForTree(e2e.Tree{"claim": "BBBB", "claim.conflict": "AAAA"})
}

func TestReopenOfAPathDescriptorLeavesAnotherReadersPages(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(e2e.PathDescriptorPrelude + `
import itertools
SIZE = 300000
open_reference = "reference = os.open(path, os.O_PATH)"
open_readers = ("reader = os.open(path, os.O_RDONLY)",
    open_reference + "; reader = reopen_reference(os.O_RDONLY); os.close(reference)")
rewrites = ("writer = reopen_reference(os.O_WRONLY | os.O_TRUNC); os.write(writer, b'B')",
            f"writer = reopen_reference(os.O_RDWR); mapping = mmap.mmap(writer, {SIZE}); "
            f"mapping[:] = b'B' * {SIZE}; mapping.flush(); mapping.close()")
for open_reader, rewrite, is_reference_older in itertools.product(open_readers, rewrites, (False, True)):
    write_file(path, b"A" * SIZE)
    if is_reference_older:
        run_second(open_reference)
    run_first(open_reader + "; send_file(reader); os.lseek(reader, 0, os.SEEK_SET)")
    if not is_reference_older:
        run_second(open_reference)
    run_second(rewrite + "; os.close(writer); os.close(reference)")
    run_first(f"require_equal(send_file(reader), b'A' * {SIZE}); os.close(reader)")
    os.unlink(path)`)
}

// A container runtime mounts on a file through an O_PATH descriptor. Another node for that name would detach the mount.
func TestClosedPathDescriptorReservesNoNode(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.UseSharedCluster(t).RunPython(e2e.PathDescriptorPrelude + `
write_file(path, b"shared")
override = tempfile.NamedTemporaryFile()
write_file(override.name, b"private")
run_first("""
libc, CLONE_NEWNS, MS_BIND, MS_REC, MS_SLAVE = ctypes.CDLL(None), 0x20000, 0x1000, 0x4000, 0x80000
assert libc.unshare(CLONE_NEWNS) == 0 and libc.mount(None, b"/", None, MS_REC | MS_SLAVE, None) == 0
reference = os.open(path, os.O_PATH)
assert libc.mount(b"%s", b"/proc/self/fd/%%d" %% reference, None, MS_BIND, None) == 0
os.close(reference)""" % override.name)
run_second("os.close(os.open(path, os.O_PATH))")
require_equal(read_file(path), b"shared")
run_first("require_equal(read_file(path), b'private')")`)
}

func TestReopenThroughProcLeavesTheFirstDescriptorFollowingWrites(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
reader = os.open(local + "doc", os.O_RDONLY | os.O_CREAT | os.O_EXCL)
os.open(f"/proc/self/fd/{reader}", os.O_RDONLY)
os.write(os.open(local + "doc", os.O_WRONLY), b"content")
require_equal(os.read(reader, 100), b"content")`)
}
