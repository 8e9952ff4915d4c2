"""A lock shows a cached handle its new size, while the closes of a child invalidate that handle's pages."""

import fcntl

from fixture import *

RECORD_COUNT = 200


def append_record(descriptor):
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"x", len(os.pread(descriptor, 4096, 0)))
    fcntl.lockf(descriptor, fcntl.LOCK_UN)


def append_with_new_descriptors():
    for _ in range(RECORD_COUNT):
        descriptor = os.open(H0 / "f", os.O_RDWR | os.O_SYNC)
        append_record(descriptor)
        os.close(descriptor)


parent_descriptor = os.open(H0 / "f", os.O_RDWR | os.O_CREAT | os.O_SYNC)
child = start_child(append_with_new_descriptors)
for _ in range(RECORD_COUNT):
    append_record(parent_descriptor)
wait_for_child(child)
assert_equal({"f": b"x" * 2 * RECORD_COUNT}, read_tree())
