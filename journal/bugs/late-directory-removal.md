# A `rmdir` could take effect after it had failed

- **Found by** the independent test of the locks, as a lead. Shown on the state machine only.
- **Symptom:** a `rmdir`, or a rename over an empty directory, was decided after its deadline. The next lock holder could meanwhile list that directory through an open descriptor.
- **Cause:** the parent's shard checked the deadline, but the directory's home decides the removal.
- **Fix:** the home checks it too, and the mount sends a deadline for that shard.
- **Cost:** one wire field, and a second attempt if the mount has no current reading of that shard's clock.
- **Test:** `TestRemovalThatReachesTheHomeOfItsDirectoryLateHasNoEffect`.
