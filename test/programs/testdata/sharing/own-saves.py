"""A program does not conflict with itself or its children. Each expected result is that of ext4,
unless that mixes two rewrites."""

import subprocess

from fixture import *

TRUNCATE = os.O_RDWR | os.O_CREAT | os.O_TRUNC


def run_shell(script):
    subprocess.run(["sh", "-c", script], cwd=H0, check=True)


for original in None, b"", b"the old content":
    for script, expected in [(None, b""), (": > f", b""), ("printf child > f", b"child"), ("printf child >> f", b"child")]:
        print(original, script, flush=True)
        if original is not None:
            (H0 / "f").write_bytes(original)
        first = os.open(H0 / "f", TRUNCATE)
        if script:
            run_shell(script)
        else:
            os.close(os.open(H0 / "f", TRUNCATE))
        os.write(first, b"12")
        assert_equal(b"12", read_descriptor(first))
        os.close(first)
        tree = read_tree()
        # The truncation loses the race together with the write.
        winner = (original or b"") + expected if script and ">>" in script else expected
        assert_equal([winner, b"12"] if expected else [b"12"], [tree[name] for name in sorted(tree)])
        for path in H0.iterdir():
            path.unlink()

        # A write builds on the bytes that its handle has read.
        if original is not None:
            (H0 / "f").write_bytes(original)
        first = os.open(H0 / "f", TRUNCATE)
        run_shell(script or "true")
        assert_equal(expected, read_descriptor(first))
        os.pwrite(first, b"12", 0)
        os.close(first)
        assert_equal({"f": b"12" + expected[2:]}, read_tree())
        os.unlink(H0 / "f")

temporary = os.open(H0 / "f", os.O_RDWR | os.O_CREAT | os.O_EXCL)
for content in "first version", "second", "":
    run_shell(f"printf '{content}' > f")
    assert_equal(content.encode(), read_descriptor(temporary))
os.close(temporary)
os.unlink(H0 / "f")

# An editor rewrites the template that its parent has written and not closed.
temporary = os.open(H0 / "f", os.O_RDWR | os.O_CREAT | os.O_EXCL)
os.write(temporary, b"the template")
run_shell("printf edited > f")
assert_equal(b"edited", read_descriptor(temporary))
os.close(temporary)
os.unlink(H0 / "f")
assert_equal({}, read_tree())
