# The check of a rename restored deleted documents in four ways

- **Found by** an independent tester (a model).
- **Symptom:** a client deleted a key. A program then renamed the file or its directory, or linked the file, and the deleted bytes became an ordinary file for good.

| Cause | Fix |
|---|---|
| The check asked only whether the key had an object, so a delete and a new PUT passed. | It compares versions, or ETags for a directory. After a difference it lists the key's history, and imports the key if that has a delete. So does the deferred check of a move. |
| It skipped a key with a write in progress. | It waits for that write. After 3 s it leaves the check to the move. |
| A late event added an entry to a subdirectory after the rename, but before the walk. | Each rename of a directory records the store's time. The move checks the former key of each entry that came from an event alone, unless its import provably preceded the rename. |
| `link` had no check. | It has that of a rename. |

- **Rejected:** to import any other version before the rename. A PUT against a rename away from its key must stay at that key.
- **Cost:** one listing for a key that has changed. A delete of the old key up to 2 s after the rename makes an entry that was imported during the rename a needless conflict copy.
- **A regression of that fix,** found by `TestRenameAccountsForEveryWrite`: it also hit entries that were seconds older than the rename, in 4 of 36 runs on a busy machine. The file kept its bytes and lost its name.
  A directory with an unverified file is now checked as a large one is. Its rename waits up to 1 s for a whole second of the store's clock, which orders each delete exactly, and records no later bound.
  62 further runs passed. The test is `TestUnusedKeyThatIsDeletedJustAfterTheRenameOfItsDirectoryKeepsItsNewName`.
- **Tests:** `TestRenameDoesNotRestoreDeletedObjectWhoseKeyWasWrittenAgain`, `TestRenameDuringExportDoesNotRestoreDeletedObject`, `TestRenameAndLinkStartFromADeleteWhoseEventIsLate`,
  `TestSequentialCallsGiveTheResultOfTheirOrderUnderLateEvents`. The simulated renames had no checks at all, which is why the explorer had missed these.
