"""A close saves while another thread of the process waits for a lock on the file."""

import fcntl
import threading

from fixture import *

(H0 / "f").write_bytes(b"old")
holder, waiter, writer = (os.open(host / "f", os.O_RDWR) for host in (H1, H0, H0))
fcntl.lockf(holder, fcntl.LOCK_EX)
thread = threading.Thread(target=fcntl.lockf, args=(waiter, fcntl.LOCK_EX), daemon=True)
thread.start()
call = Path(f"/proc/self/task/{thread.native_id}/syscall")
wait_until(lambda: call.read_text().split()[1:3] == [hex(waiter), hex(fcntl.F_SETLKW)])
assert_equal(b"old", os.pread(writer, 3, 0))
os.listdir(H0)  # The mount has begun the earlier lock request once this round trip ends.
os.write(writer, b"new")
os.close(os.dup(writer))  # The last close would also save, after it has returned.
assert_equal({"f": b"new"}, read_tree())
os.close(holder)
thread.join()
