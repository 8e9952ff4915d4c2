# A rename restored an object that a client had deleted

Case: sync/21. Found by the independent test of synchronization.

**Symptom.** A client deleted `case/erased`, and a host renamed `case` before the event arrived. The object returned under the new name.

**Cause.** A move copies its source by version id, and the event of the delete finds no entry at the old path.

**Fix.** A rename first imports the deletes of its source: one HEAD for a file that is in the bucket, and one listing for a directory.
The rename of a directory with more than 1,000 keys must take constant time. It waits for the next second of the store's clock, and records that time
with the old prefix. The move of each file checks its old key, and an earlier delete marker makes the file a conflict copy. A step of that clock can change the name, but loses no bytes.

**Failed attempt.** Without that wait, the check during the move can order the delete against the rename only
by timestamps with a resolution of 1 s. A delete of the old key just after the rename then took the name from the moved file, which the `tree` workload of
`duplexfs verify` forbids.

The first version of the wait used the time of any rename above the old key. A file that had already left that key then lost its name to a later delete, as the
independent retest of the gateway showed (retest-gateway/04). A rename now counts only if the file had exactly that key.

A rename whose check failed or took 3 s still restored the object. It now records the store's time in the renamed entry, and the move makes the same check as for a large directory.
Failing the call instead would let one key that the store does not serve block its rename.

A file that was renamed again before the move reached it lost the recorded time (objects/10, found by the independent test of the object side). It now takes that time along.
A hard link that is made in that interval takes it too, with the version of its source, so each name becomes a conflict copy. That costs `link` one resolution of its directory.

Of several recorded times for one prefix the move used the first, so a failed rename hid the deletes before the next one. It now uses the last. That was found by reading, and has no test.

**Cost.** One bucket request in each such rename call. Its latency was not measured. For a large directory, up to 1 s in the call and one HEAD for each file.

**Tests.** `TestRenameDoesNotRestoreDeletedObject`, `TestRenameOfLargeDirectoryDoesNotRestoreDeletedObject`, `TestRenameWhoseCheckTimesOutDoesNotRestoreDeletedObject`.
