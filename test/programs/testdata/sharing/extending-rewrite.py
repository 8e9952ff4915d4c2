"""No reader on the writer's host sees a part of a save that extends and overwrites."""

import mmap

from fixture import *

for extend in lambda: os.pwrite(writer, b"BBBB", 4), lambda: os.ftruncate(writer, 8):
    (H0 / "f").write_bytes(b"AAAA")
    reader, writer = os.open(H0 / "f", os.O_RDONLY), os.open(H0 / "f", os.O_RDWR)
    extend()
    assert_equal([b"AAAA"] * 2, [read_descriptor(reader), (H0 / "f").read_bytes()])
    with mmap.mmap(writer, 8) as mapping:
        mapping[:] = b"BBBBBBBB"
        assert_equal([b"AAAA"] * 2, [read_descriptor(reader), (H0 / "f").read_bytes()])
        mapping.flush()
    os.close(writer)
    assert_equal([b"AAAA", b"BBBBBBBB"], [read_descriptor(reader), (H0 / "f").read_bytes()])
