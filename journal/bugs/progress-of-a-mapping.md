# A file that was being filled through a mapping looked finished

- **Case:** hosts/14. **Found by** the independent test of several hosts.
- **Symptom:** after `ftruncate`, `mmap` and `close`, the file and its object were all zeros, and the mtime did not change during 8 s of stores. A poller took the zeros for the document.
- **Cause:** the `close` published the size, and the handle has no unsaved changes until the kernel writes a page back, after 30 s.
- **Fix, for the mtime:** in each progress interval the mount retrieves the kernel's pages of the writable handles without changes, and compares them with its [copies](stale-mapped-page.md). If they differ twice in a row, the mtime advances.
- **First attempt:** one write-back after a handle's first save. It missed the stores that began later, and dropped the pages.
- **Rejected:** to take a page fault for a store, which would change the mtime of a file that is only read. To write back in each interval, which drops the working set of every mapped database.
- **Failed attempt, for the zeros:** the close of a process that had only set the size, and had a mapping, made that size durable like a bare create, without publishing it (522ba7d).
  The next holder of an `O_EXCL` lock file then read the old content and saved over it, and other hosts could not map a new file (mount-changes/02, found by the independent test of the changes). It was undone.
- **Open:** the `close` still publishes the zeros, like any truncation to another size than 0. At that close, a table that is complete as zeros looks like a document that is yet to be filled.
- **Limits:** a comparison is followed by a pause of 9 times its duration, so one that takes over 0.2 s makes the mtime late.
- **Cost:** 9% of a core while 60 MiB were mapped for writing and unchanged. The mtime then advanced about once a second.
- **Tests:** `TestModifyTimeAdvancesWhileAMappingIsFilledAfterTheClose`, `TestModifyTimeAdvancesDuringStoresThatBeginLate`, `TestModifyTimeStaysWhileAWritableMappingIsOnlyRead`,
  `TestCloseOfAMappedFilePublishesItsSize`, `TestKnownBugClosePublishesTheZerosOfAMappedFile`.
