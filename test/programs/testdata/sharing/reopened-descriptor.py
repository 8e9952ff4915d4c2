"""/proc/self/fd opens the newest revision, or the handle's own once the file has no name."""

from fixture import *

(H0 / "f").write_bytes(b"old")
descriptor = os.open(H0 / "f", os.O_RDONLY)
link = Path(f"/proc/self/fd/{descriptor}")
(H1 / "f").write_bytes(b"new and longer")
assert_equal([b"new and longer", b"old"], [link.read_bytes(), read_descriptor(descriptor)])
os.unlink(H0 / "f")
assert_equal(b"old", link.read_bytes())
