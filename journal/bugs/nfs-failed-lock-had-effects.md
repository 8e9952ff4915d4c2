# An NFS lock request that failed had effects

- **Found by** an independent tester (a model), and by reading.
- **Symptoms:** a refused `flock` moved a reader to a newer revision, or published half an edit. A waiter for `flock` blocked the holder's `fcntl` lock. After `flock -w` had timed out, the host's next holder lost its lock.
- **Cause:** a LOCK on every byte is two locks of the core. The first grant advanced the view, was kept during the wait for the second, and was undone by an ordinary unlock, which saves. Linux also reuses the owner of an abandoned request, whose waiter then released the shared grant.
- **Fix:** only a LOCK that succeeds advances, an undo saves nothing, a waiter holds neither half, and a request cancels its owner's other waiters on the file.
- **Tests:** `test/nfs/lock_requests_test.go`.
