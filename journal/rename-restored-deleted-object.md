# A rename restored an object that a client had deleted

Case: sync/21. Found by the independent test of synchronization. It is fixed for files and for directories of up to 1,000 keys.

**Symptom.** A client deleted `case/erased`, and a host renamed `case` before the event arrived. The object returned under the new name.

**Cause.** A move copies its source by version id, and the event of the delete finds no entry at the old path.

**Fix.** A rename first imports the deletes of its source: one HEAD for a file that is in the bucket, and one listing for a directory.

**Failed attempt.** A check of the old key at the time of the move covers any size, and passed its tests. But it can order the delete against the rename only
by timestamps with a resolution of 1 s. A delete of the old key just after the rename then took the name from the moved file, which the `tree` workload of
`duplexfs verify` forbids.

**Remaining.** A directory with more keys, whose rename must take constant time, and a rename whose check fails or takes 3 s.

**Cost.** One bucket request in each such rename call. Its latency was not measured.

**Tests.** `TestRenameDoesNotRestoreDeletedObject`. `TestKnownBugRenameOfLargeDirectoryRestoresDeletedObject` is an expected failure.
