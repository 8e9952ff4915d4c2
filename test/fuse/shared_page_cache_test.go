package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// openTwoRevisions defines a function that returns descriptors of two revisions on one kernel inode. Only their second
// pages differ.
const openTwoRevisions = `
import signal

def open_two_revisions(name):
    write_file(local + name, b"=" * 4096 + b"older")
    older = os.open(local + name, os.O_RDONLY)
    write_file(remote + name, b"=" * 4096 + b"newer")
    return older, os.open(f"/proc/self/fd/{older}", os.O_RDONLY)

def map_file(descriptor):
    return mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
`

func TestMappingNeverShowsThePagesOfAnotherRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(openTwoRevisions + `
def read_mappings(name, order):
    mappings = [map_file(descriptor) for descriptor in open_two_revisions(name)]
    require_equal([mapping[:4] for mapping in mappings], [b"===="] * 2)
    write_file(local + name + ".equal", b"")
    for index in order:
        require_equal(mappings[index][4096:], (b"older", b"newer")[index])

for name, order in (("first", (0, 1)), ("second", (1, 0))):
    status = os.waitpid(start_process(read_mappings, name, order), 0)[1]
    require_equal((os.waitstatus_to_exitcode(status), os.path.exists(local + name + ".equal")), (-signal.SIGBUS, True))

older, newer = open_two_revisions("read")
mapping = map_file(newer)
require_eio(lambda: os.pread(older, 5, 4096))
require_equal(mapping[4096:], b"newer")
mapping.close()
require_equal(os.pread(older, 5, 4096), b"older")`)
}

func TestOneOfTwoRevisionsOfAKernelInodeCanBeMapped(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(openTwoRevisions + `
older, newer = open_two_revisions("older")
require_equal((map_file(older)[4096:], os.pread(newer, 5, 4096)), (b"older", b"newer"))
older, newer = open_two_revisions("newer")
require_equal(map_file(newer)[4096:], b"newer")
require_equal(os.pread(older, 5, 4096), b"older")`)
}

// A bind-mounted database has this form.
func TestLockHoldersMapTheirRevisionsOnOneKernelInode(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import multiprocessing
write_file(local + "counter", b"\0")
reference, barrier = os.open(local + "counter", os.O_RDONLY), multiprocessing.Barrier(3)

def increment_counter():
    descriptor = os.open(f"/proc/self/fd/{reference}", os.O_RDWR)
    os.close(reference)
    mapping = mmap.mmap(descriptor, 1, access=mmap.ACCESS_READ)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
    barrier.wait()
    for _ in range(20):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        value = bytes([mapping[0] + 1])
        os.pwrite(descriptor, value, 0)
        require_equal(mapping[:], value)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)

join_processes([start_process(increment_counter) for _ in range(3)])
require_equal(read_file(remote + "counter"), bytes([60]))`)
}
