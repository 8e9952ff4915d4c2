# Another thread's write-back reverted a write or a hole

- **Case:** apps/11. **Found by** the independent test of ordinary programs.
- **Symptom:** threads shared one mapped page. About 1 in 200 returned `O_SYNC` writes, and some punched holes, went back to the previous bytes, on all hosts.
- **Cause, from a trace of the requests:** the kernel copies a cached write into the page and unlocks it before it sends the WRITE. Another thread's `pread` sees a new mtime and drops the page,
  and a READ fills a new one with the previous bytes. The mount's [page copy](stale-mapped-page.md) then had the new bytes, so the next write-back looked like a store of the previous ones.
  For a hole, the mount cleared its copy before the kernel cleared the page, with the same effect.
- **Fix:** after a synchronous write, neither the previous nor the new value of a byte counts as a store, and the FSYNC that ends the call drops the written pages.
  A process with an io_uring, and each process before Linux 6.6, also makes cached writes that no FSYNC follows. For those the mount retrieves each page that was read since the previous write, and drops it if it lacks the bytes.
  A hole leaves the copy as it is, and drops the pages before the reply.
- **Failed attempt:** to take a page that cannot be retrieved for an absent one. That lost 4 of 110,000 writes, probably because the caller of a READ makes the page readable only some time after the reply.
  Such a page is now dropped in the background, and the next `read` waits for that.
- **Fix, for a write that extends the file:** the kernel does not retrieve bytes beyond its size, and the mount took the shorter result for a match. With a reader and a storing thread,
  3 of 32,000 such writes were lost, and the mapping lacked 10. That page is now dropped too, and the WRITE waits up to 50 ms for that. 0 of 77,000 failed.
- **Open, from reading only:** for a cached write without `O_SYNC`, a mapping can show the previous bytes until a background drop. 21,000 writes inside a file did not show it, so the test that only logged that count is gone. `-check-mapping` asserts it for extending writes.
- **Attempt for that:** three more threads read and dropped the page in a loop, and a test build delayed the background drop by 5 ms. That drop was started 1,870 times in 331,000 writes, and the mapping lacked none.
  A WRITE that waits up to 50 ms for it was also built. 153 of 1,243 waits timed out, and the program made 36,000 writes in the same 20 s. With no failure to remove, it was not kept.
- **Not done:** to drop the pages during each WRITE. The kernel keeps a partly written page locked until the reply if it has not read that page, so the mount would deadlock.
- **Cost:** one notification for each `O_SYNC` write and each hole, and the next access reads those pages again. One more round trip to the kernel for each page of another cached write that was read since the previous one, and one notification if it extends the file. The time was not measured.
- **Test:** `TestWriteBackOfAnotherThreadKeepsAWriteOrAHole`, `TestWriteBackOfAnotherThreadKeepsACachedWrite`, `TestWriteBackOfAnotherThreadKeepsAWriteThatExtendsTheFile`.
