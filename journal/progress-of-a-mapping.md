# A file that was being filled through a mapping looked finished

- **Case:** hosts/14. **Found by** the independent test of several hosts.
- **Symptom:** after `ftruncate`, `mmap` and `close`, the mtime did not change during 8 s of stores, and a poller took the zeros for the document.
- **Cause:** the `close` saves the size, and the handle has no unsaved changes until the kernel writes a page back, after 30 s.
- **Fix:** the first progress interval that finds such a handle with pages, after a save through it, writes them back. If they have stores, the mtime advances until the next save.
- **Rejected:** to take a page fault for a store, which would change the mtime of a file that is only read. To write back in each interval, which drops the working set of every mapped database.
- **Limits:** stores that begin later than that write-back, or through a handle that has saved nothing, advance the mtime only from the kernel's own write-back. The `close` still publishes the zeros, like any truncation to another size than 0.
- **Cost:** such a handle reads its pages once more.
- **Tests:** `TestModifyTimeAdvancesWhileAMappingIsFilledAfterTheClose`, `TestModifyTimeStaysWhileAWritableMappingIsOnlyRead`, `TestKnownBugModifyTimeStaysDuringStoresThatBeginLate`.
