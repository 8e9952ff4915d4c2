# An import during a directory rename restored a deleted object

- **Cases:** history/05, history/06. **Found by** the independent check of recorded histories.
- **Symptom:** a short-lived object was deleted just before the rename of its directory, and returned under the new name. `--trust-events` made that frequent.
- **Cause:** its import committed after the rename's [check for deletes](rename-restored-deleted-object.md) had read the entries, and before the rename.
- **Fix:** the call reads the entries again before it returns. A new one whose former key a client has deleted is removed, or becomes a conflict copy if the move has copied it.
- **Rejected:** leaving that check to the move, which cannot order a delete against the rename without a wait of up to 1 s in each call.
- **Failed check:** if the bucket or a shard failed during that second reading, the object still returned. The gateway now repeats the check for up to 15 minutes, for the entries that it found first (`TestFailedCheckAfterRenameIsRepeated`).
  The file is visible until then.
- **Remaining:** that queue is in memory, so a crash of the gateway before the check succeeds loses it (`TestKnownBugCrashBeforeTheCheckAfterRenameRestoresDeletedObject`). A stored one would cost each directory rename the rejected wait, or a commit for each subdirectory.
  A file that is renamed again before the check also stays, and so does an import into a subdirectory that commits after that second reading but before the walk.
- **Cost:** one more query for each directory of a tree with up to 1,000 keys, and a listing for each such entry.
- **Test:** `TestImportThatCommitsDuringRenameDoesNotRestoreDeletedObject`.
