# An open failed with ESTALE during a rotation

- **Case:** mount/09. **Found by** the independent test of the mount.
- **Symptom:** about 1% of the opens of a log failed while it was renamed.
- **Cause:** a failed lookup ended the record of the retry, although an open with `O_CREAT` goes on. CREATE could also ask for a second retry.
- **Fix:** the record outlasts a failed lookup by 1 s, and CREATE checks the permissions itself.
- **Cost:** a lookup of that thread within that second gets a new node.
- **Tests:** `TestOpenOfALogSucceedsDuringItsRotation`.
