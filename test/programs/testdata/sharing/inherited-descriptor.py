"""The close of an inherited descriptor saves if, and only if, the closing process wrote."""

from fixture import *

(H0 / "f").write_bytes(b"......")
descriptor = os.open(H0 / "f", os.O_RDWR)
wait_for_child(start_child(os.write, descriptor, b"abc"))
assert_equal({"f": b"abc..."}, read_tree())
os.write(descriptor, b"def")
wait_for_child(start_child(os.close, descriptor))
assert_equal({"f": b"abc..."}, read_tree())
os.close(descriptor)
assert_equal({"f": b"abcdef"}, read_tree())
