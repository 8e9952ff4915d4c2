# An interrupted recovery reported conflict copies that it had deleted

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** two files had swapped names, and `recover` was interrupted during its deletes. The next run listed both saves with conflict copies that did not exist, although each was under its key.
- **Cause:** a swap uses temporary backups, each with a row of the report. The rows were removed after the deletes, and only the first run knew which backups were obsolete.
- **Fix:** before the deletes, such a row is replaced by one that names the version to delete. Each run deletes the versions of all those rows.
- **Rejected, not built:** removing the rows first. An interruption would then leave copies that no report names.
- **Cost:** one more read of the report from each shard.
- **Test:** `TestRecoveryThatIsInterruptedDuringItsDeletesLeavesNoBackup`.
