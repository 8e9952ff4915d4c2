"""A POSIX lock advances each handle of its process on the file. Other locks advance no other reader."""

import fcntl
import struct

from fixture import *

(H0 / "f").write_bytes(b"old content")
(H0 / "g").write_bytes(b"old content")
reader, locked, other_file = (os.open(H1 / name, os.O_RDONLY) for name in "ffg")
assert_equal(b"old content", read_descriptor(reader))
(H0 / "f").write_bytes(b"new")
(H0 / "g").write_bytes(b"new")

fcntl.fcntl(locked, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_RDLCK, 0, 0, 0, 0))
wait_for_child(start_child(lambda: os.close(reader) or fcntl.lockf(os.open(H1 / "f", os.O_RDONLY), fcntl.LOCK_SH)))
assert_equal([b"new", b"old content"], [read_descriptor(locked), read_descriptor(reader)])

fcntl.lockf(locked, fcntl.LOCK_SH)
assert_equal([b"new", b"old content"], [read_descriptor(reader), read_descriptor(other_file)])

# A child shares the handles that it has inherited, so its lock advances them for its parent too.
(H0 / "f").write_bytes(b"latest")
wait_for_child(start_child(lambda: fcntl.lockf(os.open(H1 / "f", os.O_RDONLY), fcntl.LOCK_SH)))
assert_equal([b"latest", b"old content"], [read_descriptor(reader), read_descriptor(other_file)])
