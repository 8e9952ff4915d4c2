# The end of each lease loaded every lock of a shard

- **Found by** an independent tester (a model).
- **Symptom:** eight hosts held 128,000 locks in one directory, and 120 idle hosts were killed together. Another host's saves there stalled for 22 s in all.
- **Cause:** the fence, the retirement, the local expiry and the adoption of a lease each scanned the shard's whole table of locks.
- **Fix:** an index leads from a lease to its inodes. Each write of a lock record derives the rows from the old and the new record, so no path that adds a lock can omit them.
  A record with pages, which has over 16 waiters or over 64 ranges, has one row that every lease visits. The first registration or fence of a lease in cluster version 5 builds the index.
- **Rejected:** skipping the scan for a lease without lock activity on the shard helps only idle hosts. A list of leases in the record grows with the hosts of a contended file.
- **Cost:** one more row for each lease on a locked file, and one more read of the record for each change. After an upgrade, one command on each shard indexes the locks that it has.
  A lease's own locks are still freed in one command.
- **Tests:** `TestEndOfALeaseLoadsOnlyItsOwnLocks`, `TestEndOfALeaseFreesTheLocksOfBothClusterVersions`, `TestIndexFindsEverySetOfALeaseAndLeavesNoRow`.
