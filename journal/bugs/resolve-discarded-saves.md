# Resolving a conflict discarded unexported saves

- **Case:** operator/12. **Found by** the independent test of the operator's tools.
- **Symptom:** the last records that a program had appended before `conflicts resolve` were in no version.
- **Cause:** the rename or removal followed the export without a condition.
- **Fix:** the command of the shard refuses to discard a file with an unexported change. `resolve` exports and tries five times, and then fails. `--keep both` also replaces the last `.conflict-` of a name, and no longer the first.
- **Rerun:** the script now ends with an error, because it requires the command to succeed during its writes. Its control holds.
- **Cost:** a file that is saved continuously cannot be discarded.
- **Tests:** `TestResolveDiscardsNoSaveThatTheBucketLacks`, `TestKeepBothReplacesTheLastConflictMark`.
