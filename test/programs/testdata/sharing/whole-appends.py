"""An O_APPEND write that crosses a page boundary stays in one piece, whatever the other flags."""

from fixture import *


def append_lines(host, line):
    descriptor = os.open(host / "log", os.O_RDWR | os.O_APPEND | os.O_SYNC)
    for _ in range(20):
        os.write(descriptor, line + b"\n")


(H0 / "log").touch()
lines = [letter * 3000 for letter in (b"a", b"b", b"c")]
for pid in [start_child(append_lines, host, line) for host, line in zip([H0, H0, H1], lines)]:
    wait_for_child(pid)
assert_equal(sorted(lines * 20), sorted((H2 / "log").read_bytes().splitlines()))
