# The writes of `recover` bypassed the guards of an export

**Found by** the independent test of the operator's runbook. `recover` has its own exporter, since suspended shards run no worker. It now calls the engine's checks.

| Case | Symptom | Fix |
|---|---|---|
| runbook/01 | A PUT that overlapped an export of `recover` dropped the save | `recover` waits out the race window after its last export, and applies the import's check to each |
| runbook/02 | A directory swap replaced PUTs that its files predate | The export first copies the result of `FindUnseenImport`. Two writes that only boot clocks could order count as a race |
| runbook/05 | A multipart upload that completed below a write or delete of `recover` was only a noncurrent version | Each such write gives its key an audit history, with `keytable.RecordDirectWrite`. So does each write of `restore` |
| runbook/06 | A move opened files whose permissions only an older version stated | `PrepareUpload` adds those, and the encryption of a conflict copy |
| runbook/08 | A move restored objects that were deleted before the rename | `IsDeletedBeforeRename` makes them conflict copies. The plan passes the unchecked prefixes to directories that the walk has not reached |
| runbook/03 | The root lost a `chmod` that the store had refused | The surviving entry replaces `.duplexfs/root`. If its shard is behind, the root gets the mode bits that both have, and the report says so |
| runbook/10 | A replacement that spanned the recovery dropped a PUT that a program had moved or unlinked | The last import of a vacant key survives. An export without an author, as that of a moved PUT, can be an object write |
| runbook/11 | Server errors for one key kept all shards suspended | After 15 s in which the store accepts other writes, they count as a refusal |
| runbook/13 | A survivor that was behind wrote a former owner and mode over a newer PUT | No permission copy is made if a version above the entry's states all permissions |
| runbook/14 | A file that got an extended attribute as service resumed lost its earlier ones | The two sets are merged by name, also by a second run. Until then the file lacks the earlier ones |
| runbook/04 | The report omitted a save that was renamed into a lost shard | The leader of the source shard records that rename, and can be a survivor. `--audit-logs` now asks for the logs of all gateways |

- **Rejected:** recording each export as an unconfirmed save in its key record. A second run decides from those records what the first one has written.
- **Cost:** a recovery that exports a file suspends the shards for up to 10 s more by default. Each write costs one commit, and each exported file one more HEAD.
  An object write that replaces an export before that check leaves a conflict copy, however late it began. An upload below a permission copy of `recover` becomes a conflict copy instead of taking the name.
- **Not covered:** a PUT that takes longer than that wait, an upload below a delete whose gateway fails before it has recorded the marker, and a key that the store throttles for good.
- **Tests:** `internal/gateway/recovery/guards_test.go`.
- **Open:** `TestKnownBugThrottledKeyBlocksARecovery` and `TestKnownBugExtendedAttributeIsAbsentUntilARecoveryEnds`. Counting `SlowDown` as a refusal was not built: Amazon S3 throttles by prefix,
  so the write probe could pass during the recovery's own burst, and saves that a longer wait would have exported would become conflict copies.
