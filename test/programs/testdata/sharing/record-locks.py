"""Range locks on x.idx guard the records of x.dat, which stays open."""

import fcntl
import mmap

from fixture import *

TURN_COUNT = 50


def increment_record(host, offset, access):
    index_file = os.open(host / "x.idx", os.O_RDWR)
    data_file = os.open(host / "x.dat", os.O_RDWR | (os.O_SYNC if access == "sync" else 0))
    mapping = mmap.mmap(data_file, 0) if access == "mmap" else None
    for _ in range(TURN_COUNT):
        fcntl.lockf(index_file, fcntl.LOCK_EX, 4, offset)
        if mapping:
            mapping[offset : offset + 4] = b"%04d" % (int(mapping[offset : offset + 4]) + 1)
        else:
            os.pwrite(data_file, b"%04d" % (int(os.pread(data_file, 4, offset)) + 1), offset)
        fcntl.lockf(index_file, fcntl.LOCK_UN, 4, offset)


(H0 / "x.idx").write_bytes(b"index")
for access in "write", "sync", "mmap":
    for offsets in [0, 4, 8], [0, 0, 0]:
        print(access, offsets, flush=True)
        (H0 / "x.dat").write_bytes(b"0" * 12)
        for pid in [start_child(increment_record, host, offset, access) for host, offset in zip(HOSTS, offsets)]:
            wait_for_child(pid)
        expected = b"".join(b"%04d" % (TURN_COUNT * offsets.count(offset)) for offset in (0, 4, 8))
        assert_equal({"x.idx": b"index", "x.dat": expected}, read_tree())
