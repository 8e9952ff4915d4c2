# Another thread's write-back reverted a write or a hole

- **Case:** apps/11. **Found by** the independent test of ordinary programs.
- **Symptom:** threads shared one mapped page. About 1 in 200 returned `O_SYNC` writes, and some punched holes, went back to the previous bytes, on all hosts.
- **Cause, from a trace of the requests:** the kernel copies a cached write into the page and unlocks it before it sends the WRITE. Another thread's `pread` sees a new mtime and drops the page,
  and a READ fills a new one with the previous bytes. The mount's [page copy](stale-mapped-page.md) then had the new bytes, so the next write-back looked like a store of the previous ones.
  For a hole, the mount cleared its copy before the kernel cleared the page, with the same effect.
- **Fix:** after a synchronous write, neither the previous nor the new value of a byte counts as a store, and the FSYNC that ends the call drops the written pages.
  A hole leaves the copy as it is, and drops the pages before the reply.
- **Not done:** to drop the pages during each WRITE. The kernel keeps a partly written page locked until the reply if it has not read that page, so the mount would deadlock.
- **Cost:** one notification for each `O_SYNC` write and each hole, and the next access reads those pages again. The time was not measured.
- **Test:** `TestWriteBackOfAnotherThreadKeepsAWriteOrAHole`.
