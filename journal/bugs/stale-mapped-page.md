# The write-back of a mapped page reverted newer bytes

- **Case:** mount/04, locks/25, locks/26, mount/03, mount/07. **Found by** the independent tests of the mount and of the locks.
- **Symptom:** another holder's saved record, another host's append, or a `pwrite` to the same page was lost without a conflict copy.
- **Cause:** a write-back carries whole pages. The mount took them whole, or compared them with the handle's current content, which can be newer than the page.
- **Fix:** the mount keeps a copy of each page that it gives the kernel for a writable handle, and applies only the bytes that differ from it. Where it joins runs of changed bytes, the gaps get the handle's current bytes. A direct write drops the pages that a mapping has read meanwhile.
- **Not done:** above 1,024 runs in one write-back, the shortest gaps count as written. Another holder's save in such a gap then causes a conflict copy instead of a merge.
- **Cost:** up to about 64 MiB of memory, above which a node's pages are written back and dropped. The time was not measured.
- **Tests:** `TestPageDirtiedDuringLockWaitKeepsTheHoldersRecord`, `TestMsyncOfOnePageKeepsAMergedRecordInAnother`, `TestForksOfTwoHostsCountInOneMappedPage`, `TestMappedHeaderKeepsAnotherHostsAppend`, `TestWriteBackKeepsWritesToTheSamePage`, `TestMappedStoreRestoresAByteThatAnotherCallChanged`.
