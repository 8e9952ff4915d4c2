# A --prefix host lost its edit of a moved file that was then removed

- **Case:** the rest of guards/03. **Found by** an independent tester.
- **Symptom:** `close` gave `ENOENT` or `EACCES` and made no conflict copy, if the file had been opened before the export of its move, and then removed or rewritten.
- **Cause:** only the entry knew that the base version outside the prefix belonged to it. The salvage of the written bytes sent the refused version again.
- **Fix:** each shard keeps the last 16,384 such versions that left an entry, with the prefix of its directory and that of its last export.
- **Remainder:** if the file left the prefix again before either move was exported, nothing showed that the host could ever read that version. `close` failed, and only the written bytes became a copy.
  The open of such a file for an edit now asks the gateway to add the record, while the file is still inside the prefix. A record at each rename would make a directory rename visit every file.
- **Limit:** a handle that stays open while its shard adds 16,384 more records still saves only its written bytes, as a `deleted-base` copy, and `close` fails.
- **Cost:** two records per version, or four after a second move. A request for it asks up to every shard. One request and one commit for that open.
- **Tests:** `TestPrefixHostKeepsItsEditOfAMovedFileThatIsReplaced`, `TestPrefixHostKeepsItsEditOfAFileThatWasMovedInAndOut`, `TestPrefixHostKeepsItsEditOfAFileThatLeftBeforeAnyExport`.
