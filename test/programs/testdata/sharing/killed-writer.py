"""A killed process never leaves half of a rewrite under the file's name."""

import ctypes
import fcntl
import mmap
import signal
import threading

from fixture import *


def overwrite(flags=0):
    os.write(os.open(H0 / "f", os.O_RDWR | flags), b"BB")


def overwrite_under_lock():
    fcntl.lockf(os.open(H0 / "lock", os.O_RDWR), fcntl.LOCK_EX)
    overwrite()


def overwrite_closed_mapping():
    map_file = ctypes.CDLL(None).mmap  # mmap.mmap keeps a descriptor open.
    map_file.restype = ctypes.c_void_p
    descriptor = os.open(H0 / "f", os.O_RDWR)
    address = map_file(None, ctypes.c_size_t(4), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    ctypes.memmove(address, b"BB", 2)


def overwrite_by_redirection():
    os.execlp("bash", "bash", "-c", "{ printf BB; kill -KILL $$; } > $H0/f")


def overwrite_and_exit():
    threading.Thread(target=signal.pause).start()  # The kernel ends this thread with SIGKILL.
    overwrite()
    os._exit(0)


def run_until_killed(change):
    change()
    os.kill(os.getpid(), signal.SIGKILL)


(H0 / "lock").write_bytes(b"lock")
for index, (change, status, expected_content, expected_copies) in enumerate([
    (overwrite, signal.SIGKILL, b"AAAA", [b"BBAA"]),
    (overwrite_under_lock, signal.SIGKILL, b"AAAA", [b"BBAA"]),
    (overwrite_closed_mapping, signal.SIGKILL, b"AAAA", [b"BBAA"]),
    (overwrite_by_redirection, signal.SIGKILL, b"AAAA", [b"BB"]),
    (lambda: overwrite(os.O_TRUNC), signal.SIGKILL, b"AAAA", [b"BB"]),
    (lambda: os.open(H0 / "f", os.O_WRONLY | os.O_TRUNC), signal.SIGKILL, b"AAAA", []),
    (lambda: overwrite(os.O_APPEND), signal.SIGKILL, b"AAAABB", []),
    (overwrite_and_exit, 0, b"BBAA", []),
]):
    print("case", index, flush=True)
    (H0 / "f").write_bytes(b"AAAA")
    wait_for_child(start_child(run_until_killed, change), status)
    assert_equal([expected_content] * 3, [(host / "f").read_bytes() for host in HOSTS])
    copies = list(H1.glob("f.conflict-*"))
    assert_equal(expected_copies, [path.read_bytes() for path in copies])
    for path in copies:
        path.unlink()
