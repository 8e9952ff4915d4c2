# A --prefix host lost its edit of a moved file that was then removed

- **Case:** the rest of guards/03. **Found by** an independent tester.
- **Symptom:** `close` gave `ENOENT` or `EACCES` and made no conflict copy, if the file had been opened before the export of its move, and then removed or rewritten.
- **Cause:** only the entry knew that the base version outside the prefix belonged to it. The salvage of the written bytes sent the refused version again.
- **Fix:** each shard keeps the last 16,384 such versions that left an entry, with the prefix of its directory. Beyond those, or if the directory was then outside the prefix, `close` fails and only the written bytes become a `deleted-base` copy.
- **Cost:** two records per version. A request for it asks up to every shard.
- **Test:** `TestPrefixHostKeepsItsEditOfAMovedFileThatIsReplaced`, `TestKnownBugPrefixHostSavesOnlyItsWritesToARefusedVersion`.
