# Partly open: saves through files that were open during a recovery leave their file

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** after `recover`, every write of an unlocked handle succeeded, but went to a conflict copy with the cause `object-delete`.
- **Cause:** a recovery gives every file a new inode, and an unknown inode counted as deleted by an object client.
- **Fix:** an inode from before the recovery gives the cause `recovery`. In a subdirectory the cause stays `lost-directory`. The manual says where such saves go.
- **Open:** the calls succeed. Following the name would be a guess, since the recovery can have given it another file. Failing them needs a new kind of reply that every mount handles, and was not built.
- **Test:** `TestSaveThroughAHandleFromBeforeARecoveryHasThatCause`, which also requires the success and the copy.
