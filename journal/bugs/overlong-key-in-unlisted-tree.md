# A directory rename accepted keys over 1,024 bytes

Case: sync/10. Found by the independent test of synchronization.

**Symptom.** The rename of a tree that no host had listed succeeded, and its longest key stayed stuck under the old prefix.

**Cause.** The check of key lengths failed with `Unlisted` on entries without metadata. The retry took the tree for prepared, and skipped the check.

**Fix.** That scan does not ask for metadata. The test then still failed in 1 of 25 runs: the bound on a tree's key lengths rises by one message
for each level, and the rename read it too early. A rename that has to import its tree now always scans it.

**Cost.** That scan, which was not measured.

**Test.** `TestRenameOfUnlistedTreeRefusesKeyAboveTheLimit`.
