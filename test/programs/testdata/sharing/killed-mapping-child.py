"""A killed child that stored through an inherited mapping leaves the previous revision under the name."""

import mmap
import signal
import subprocess

from fixture import *


def store_half(mapping):
    mapping[:2] = b"BB"
    os.kill(os.getpid(), signal.SIGKILL)


def close_and_store_half(mapping):
    os.closerange(3, 100)
    store_half(mapping)


for child in store_half, close_and_store_half:
    (H0 / "f").write_bytes(b"AAAA")
    with open(H0 / "f", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        wait_for_child(start_child(child, mapping), signal.SIGKILL)
    assert_equal([b"AAAA"] * 3, [(host / "f").read_bytes() for host in HOSTS])
    (copy,) = H1.glob("f.conflict-*")
    assert_equal(b"BBAA", copy.read_bytes())
    copy.unlink()

# A child that has called execve has no mapping.
with open(H0 / "f", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[:] = b"CCCC"
    subprocess.run(["bash", "-c", "kill -KILL $$"], pass_fds=[file.fileno()])
assert_equal(b"CCCC", (H0 / "f").read_bytes())
assert_equal({"f": b"CCCC"}, read_tree())
