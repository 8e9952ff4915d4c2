"""A read through a bind-mounted file is whole while a handle of another revision asks for its size."""

import ctypes
import subprocess
import threading

from fixture import *

CLONE_NEWNS = 0x20000
assert_equal(0, ctypes.CDLL(None).unshare(CLONE_NEWNS))
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
bound, content = Path("bound"), b"a" * 5000
bound.touch()
(H0 / "f").write_bytes(content)
subprocess.run(["mount", "--bind", H0 / "f", bound], check=True)
older = os.open(bound, os.O_RDONLY)
(H1 / "f").write_bytes(b"b" * 10)
newer, finished = os.open(bound, os.O_RDONLY), threading.Event()


def read_older():
    try:
        for _ in range(2000):
            assert_equal(content, os.pread(older, 1 << 14, 0))
    finally:
        finished.set()


def seek_newer():
    while not finished.is_set():
        os.lseek(newer, 0, os.SEEK_END)


run_threads(lambda function: function(), [read_older, seek_newer])
