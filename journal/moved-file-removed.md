# A --prefix host lost its edit of a moved file that was then removed

- **Case:** the rest of guards/03. **Found by** an independent tester.
- **Symptom:** `close` gave `ENOENT` or `EACCES` and made no conflict copy, if the file had been opened before the export of its move, and then removed or rewritten.
- **Cause:** only the entry knew that the base version outside the prefix belonged to it. The salvage of the written bytes sent the refused version again.
- **Fix:** each shard keeps the last 16,384 such versions that left an entry, with the prefix of its directory and that of its last export.
- **Open:** beyond those, or if the file leaves the prefix again and either move has not been exported, `close` fails and only the written bytes become a `deleted-base` copy.
  Without an export inside the prefix, nothing shows that the host could ever read that version. A record at each rename would make a directory rename visit every file.
- **Cost:** two records per version, or four after a second move. A request for it asks up to every shard.
- **Test:** `TestPrefixHostKeepsItsEditOfAMovedFileThatIsReplaced`, `TestPrefixHostKeepsItsEditOfAFileThatWasMovedInAndOut`, `TestKnownBugPrefixHostSavesOnlyItsWritesToARefusedVersion`.
