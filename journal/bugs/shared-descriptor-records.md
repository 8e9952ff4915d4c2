# Threads that shared a descriptor got conflict copies under their own record locks

- **Case:** apps/04, a regression from [read-in-another-thread](read-in-another-thread.md). **Found by** the independent test of ordinary programs.
- **Symptom:** each thread locked, read, wrote and unlocked a record of its own. About 1 update in 100 went to a conflict copy.
- **Cause:** a read had no revision. A thread noted the handle's base, waited for another thread's advance, and then took that thread's current read for one of the older base.
- **Fix:** a read is recorded with its revision, under the mutex that selects its content. The base is noted, advanced and compared under the handle's operation mutex.
- **Cost:** none.
- **Test:** `TestThreadsThatShareADescriptorMergeTheirLockedRecords`.
