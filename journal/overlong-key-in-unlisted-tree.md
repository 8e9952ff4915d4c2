# A directory rename accepted keys over 1,024 bytes

Case: sync/10. Found by the independent test of synchronization.

**Symptom.** The rename of a tree that no host had listed succeeded, and its longest key stayed stuck under the old prefix.

**Cause.** The check of key lengths failed with `Unlisted` on entries without metadata. The retry took the tree for prepared, and skipped the check.

**Fix.** That scan does not ask for metadata.

**Cost.** None was measured.

**Test.** `TestRenameOfUnlistedTreeRefusesKeyAboveTheLimit`.
