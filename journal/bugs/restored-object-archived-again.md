# A rename archived a restored object again

- **Case:** connectors/07. **Found by** the independent test of the connectors.
- **Symptom:** after `mv`, `chmod` or `touch` of a restored GLACIER object, reads failed with `ENOMEDIUM`.
- **Cause:** the copy inherited the storage class, but not the restored copy.
- **Fix:** no new version inherits `GLACIER` or `DEEP_ARCHIVE`.
- **Cost:** the version is billed in the default class until a lifecycle rule archives it.
- **Tests:** `TestRenameOfRestoredObjectStaysReadable`.
