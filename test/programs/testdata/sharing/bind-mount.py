"""An open that has no lookup returns the newest revision, and changes nothing for other handles."""

import ctypes
import mmap
import subprocess

from fixture import *

CLONE_NEWNS = 0x20000
assert_equal(0, ctypes.CDLL(None).unshare(CLONE_NEWNS))
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
bound = Path("bound")
bound.touch()
(H0 / "f").write_bytes(b"first")
subprocess.run(["mount", "--bind", H0 / "f", bound], check=True)

for flags in os.O_RDONLY, os.O_RDWR:
    content_by_descriptor = {}
    for content in b"a" * 5000, b"b" * 9000, b"c" * 10, b"d" * 10:
        (H1 / "f").write_bytes(content)
        assert_equal(content, subprocess.check_output(["cat", bound]))
        assert_equal(len(content), bound.stat().st_size)
        newest = os.open(bound, flags)
        content_by_descriptor[newest] = content
        with mmap.mmap(newest, 0, access=mmap.ACCESS_COPY) as mapping:
            assert_equal(content, mapping[:])
        for descriptor, expected in content_by_descriptor.items():
            assert_equal(expected, read_descriptor(descriptor))
    if flags == os.O_RDONLY and not SHARES_OPENS:  # Shared opens see each other's writes.
        bound.write_bytes(b"rewritten")
        assert_equal({"f": b"rewritten"}, read_tree())
    for descriptor, expected in content_by_descriptor.items():
        assert_equal(expected, read_descriptor(descriptor))
        os.close(descriptor)
