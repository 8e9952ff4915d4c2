# `close` spun for 60 s and lost the edit

- **Case:** sync/08. **Found by** the independent test of the synchronization.
- **Symptom:** another host had moved the open file, and its new directory had vanished.
- **Cause:** each retry followed the forwarding record to the missing directory, while the mount restored the one that it knew.
- **Fix:** the retry has `IgnoresForwarding`, so the copy appears in the last directory that the host knew. After 8 restorations it goes to the root.
- **Cost:** none beyond that retry.
- **Tests:** `TestSaveAfterMoveToDirectoryThatVanishedBecomesConflictCopy`.
