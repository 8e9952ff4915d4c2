# A file that was being filled through a mapping looked finished

- **Case:** hosts/14. **Found by** the independent test of several hosts.
- **Symptom:** after `ftruncate`, `mmap` and `close`, the file and its object were all zeros, and the mtime did not change during 8 s of stores. A poller took the zeros for the document.
- **Cause:** the `close` published the size, and the handle has no unsaved changes until the kernel writes a page back, after 30 s.
- **Fix, for the zeros:** if the closing process has created or emptied the file, has only set its size, and has a mapping of it, the close makes that size durable like a bare create. `msync` or the last unmap publishes it.
- **Fix, for the mtime:** in each progress interval the mount retrieves the kernel's pages of the writable handles without changes, and compares them with its [copies](stale-mapped-page.md). If they differ twice in a row, the mtime advances.
- **First attempt:** one write-back after a handle's first save. It missed the stores that began later, and dropped the pages.
- **Rejected:** to take a page fault for a store, which would change the mtime of a file that is only read. To write back in each interval, which drops the working set of every mapped database.
- **Limits:** the close still publishes the size in strict mode, if the mount may not read the caller's mappings, or if the file was saved empty before. A comparison is followed by a pause of 9 times its duration, so one that takes over 0.2 s makes the mtime late.
- **Cost:** 9% of a core while 60 MiB were mapped for writing and unchanged, and the mtime then advanced about once a second. The size of such a file shows on other hosts only at its first `msync` or its last unmap.
- **Tests:** `TestCloseDoesNotPublishTheZerosOfAFileThatIsFilledThroughAMapping`, `TestSizeOfAMappedFileWithoutStoresIsPublishedAtTheExit`, `TestKilledRewriteThroughAMappingLeavesThePreviousRevisionInsteadOfZeros`,
  `TestModifyTimeAdvancesDuringStoresThatBeginLate`, `TestModifyTimeStaysWhileAWritableMappingIsOnlyRead`.
