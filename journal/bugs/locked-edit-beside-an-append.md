# A locked edit failed after another host's unlocked append

- **Found by** the developers, from reading. Two mounts showed it at the first try.
- **Symptom:** `fsync` gave `EIO`, and the edit became a conflict copy, although the contract merges appends with a lock holder's writes.
- **Cause:** a gateway records no range for a save without a lock. Only the NFS server then repeated the edit on the newer revision.
- **Fix:** every host does, if all newer revisions only append and the edit does not extend the file.
- **Wrong first version:** it also merged an edit that extends the file into the hole of another's extension. The differential model refused that (seed 251).
- **Regression,** found by an independent tester (a model): after that merge, the holder's write at the end that it had read, or its truncation, destroyed the append without an error.
  The merged bytes now count as unread, so such a save fails and leaves a copy (`TestLockHolderDoesNotOverwriteAnAppendThatItsSaveHasMerged`).
- **Cost:** two more round trips for such a save, which had failed. A plain write at the end counts as an append here, as it does when a lock advances a handle.
- **Open:** if the newer revisions include both an unlocked append and a locked edit, the save still fails with `EIO` and leaves its copy. A file's two marks, the last edit and the last unlocked save, do not show that these were different revisions.
- **Rejected for that case:** a gateway that records the ranges of appends. It would merge the save, but a lock would still not advance the dirty handle, so the program could store a value from a stale read without an error.
  Both need a third mark in each file's state.
- **Tests:** `TestLockedEditMergesWithAnUnlockedAppendOfAnotherHost`, which failed before, and `TestKnownBugLockedEditLosesToAnUnlockedAppendBesideAnotherLockedEdit`.
