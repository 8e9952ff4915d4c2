# `recover` destroyed objects that the bucket had

- **Cases:** operator/01, operator/02, operator/06, operator/16, operator/18 and tools/09. **Found by** the independent tests of the operator's tools.
- **Symptoms:** documents that were being replaced or moved had no current object afterwards, and the report named none. Names returned to older content
  without a race. A private directory got the mode of the public one that it had replaced. One archived object failed every run, with all shards suspended.
- **Cause:** each shard decided alone, although a key's record, its file's entry and that file's ancestors can be on shards that survive from different times.
  A released version counted as unlinked, a known version as replaceable, and a stored prefix as current.
- **Fix:** the command reads all shards and makes one plan (`exportPlan`).
  - Prefixes come from the ancestors, unless a directory's own walk is newer than what its parent has.
  - A release names its inode or says that it was an unlink, and a forwarding record names the inode that was renamed over another. A version is deleted
    or replaced only after an unlink, or once its inode or the last one that replaced it is stored. Otherwise it stays and is reported, or is first copied to a conflict key.
  - Chains of renames are exported from their end. A cycle uses such copies, and deletes them at the end.
  - A refused file stays at its former key, or becomes a conflict copy in the nearest directory that accepts one. A probe tells this from a bucket that refuses every write.
- **Failed attempts,** each found by the new randomized tests:
  - With the unlink flag alone, every file that was moved and then replaced left its old object: 188 objects for 144 files.
  - Trusting every release if no shard has received a message that its sender lacks. The same test still failed with an idle, current survivor.
  - Letting any save replace a version whose file a rename had replaced. By the code, that loses the document if the replacement has no surviving entry.
    One of 3 runs lost a document; it was not traced, and can also have been [missing-rename.md](missing-rename.md).
- **Cost:** the command holds every directory and unexported file in memory, shards scan their entries twice, and each key takes one more HEAD.
  Where shards contradict each other there are duplicates: with 144 documents under 12 busy workers, 6 runs had 0 to 5 exceptions and 0 to 6 undeleted
  objects with a running survivor, and 29 to 46 exceptions with one that had missed 400 operations.
- **Tests:** `TestRecoveryDuringRandomChangesKeepsEveryDocumentOfTheBucket`, `TestRandomChangesOfACurrentSurvivorAreRecoveredExactly`,
  `TestRecoveryGivesEachNameItsLastSaveAndPermissions`, `TestRecoveryMovesSubdirectoriesThatTheWalkHasNotReached`, `TestRecoveryReportsRefusedKeysAndKeepsTheirBytes`.
