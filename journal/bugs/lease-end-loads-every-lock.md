# The end of each lease loads every lock of a shard (open)

Found by an independent tester (a model). Eight hosts held 128,000 locks in one directory, and 120 idle hosts were killed together. Another host's saves there stalled for 22 s in all. No call failed.

`fenceLease`, `retireLease`, `expireLocks` and `recordAdoption` each scan the shard's whole table of locks inside one command, because no index leads from a lease to its locks.

No fix was built. Skipping the scan for a lease without lock activity on the shard would help only idle hosts, and would leave a lock for good if some path stores one without that record. An index needs a migration of the stored locks.

Test: `TestKnownBugEndOfAnIdleLeaseLoadsEveryLockOfTheShard`.
