"""Helpers of the programs in this directory. H0 to H2 are one directory on three hosts."""

import os
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HOSTS = H0, H1, H2 = [Path(os.environ[f"H{index}"]) for index in range(3)]
SHARES_OPENS = os.environ["SHARES_OPENS"] == "true"


def assert_equal(expected, actual):
    assert expected == actual, f"expected {expected!r:.200}, got {actual!r:.200}"


def read_tree():
    return {path.name: path.read_bytes() for path in H2.iterdir()}


def read_descriptor(descriptor):
    """Returns the content, and checks that fstat and lseek report its size."""
    size = os.fstat(descriptor).st_size
    content = os.pread(descriptor, 1 << 20, 0)
    assert_equal((len(content), len(content)), (size, os.lseek(descriptor, 0, os.SEEK_END)))
    return content


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition stayed false for 60 s"
        time.sleep(0.01)


def start_child(function, *arguments):
    pid = os.fork()
    if pid == 0:
        try:
            function(*arguments)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    return pid


def wait_for_child(pid, expected_status=0):
    assert_equal(expected_status, os.waitpid(pid, 0)[1])


def run_threads(function, arguments):
    with ThreadPoolExecutor(len(arguments)) as pool:
        list(pool.map(function, arguments))
