"""Two programs that write a new file at once are not mixed, although stdio calls fstat before it writes."""

from fixture import *

descriptor = os.open(H0 / "f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
(H1 / "f").write_bytes(b"aaaaaa")
wait_until(lambda: os.fstat(descriptor).st_size == 6)
os.write(descriptor, b"bb")
os.close(descriptor)
assert_equal(b"aaaaaa", (H2 / "f").read_bytes())
assert_equal([b"aaaaaa", b"bb"], sorted(read_tree().values()))
