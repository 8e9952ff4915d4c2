# An idle host restored a closed directory with its former owner and mode

- **Found by** an independent tester (a model).
- **Symptom:** After `chown`, `chmod 700` and the removal of a host's directory, a create on that host brought it back
  as it had been before, and its former owner read later uploads.
- **Cause:** The host sent the permissions that it had last seen.
- **Fix:** The request names the lost directory. The gateway takes its present permissions if it has only moved, and
  otherwise those that a shard recorded at its removal. Without a record only the owner keeps access. The mount checks
  the caller against the result.
- **Cost:** Three rows for each directory that leaves a name, in a ring of 16,384 per shard. A restoration asks every
  shard.
- **Tests:** `TestIdleHostRestoresItsDirectoryWithTheLastPermissions`.
