# A page fault or a read of its own bytes counted as reading a PUT

- **Case:** history/03. **Found by** the independent check of recorded histories.
- **Symptom:** a stale writer that stored through a mapping, or verified its writes, dropped the PUT.
- **Cause:** every READ request of a writable handle was recorded.
- **Fix:** only a range with a byte of the base is. A request that fills the page cache replaces an older record only if its thread is in a `read` call.
- **Cost:** a process that reads the PUT only through a mapping of a writable handle makes a needless copy. So does a cached `read` if the mount may not trace the process. Not measured.
- **Tests:** `TestStaleReaderThatSeesOnlyItsOwnBytesKeepsThePut`, `TestSecondReadThroughWritableHandleLeavesNoConflictCopy`.
