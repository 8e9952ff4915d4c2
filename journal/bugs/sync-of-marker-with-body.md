# `sync` never returned for a directory whose key has a body

Case: sync/12. Found by the independent test of synchronization.

**Symptom.** After `chmod` of a directory whose key `d/` has a body, `duplexfs sync` ran without end.

**Cause.** That key stores the file `d/%s3object`, so the marker is not exported, and `sync` waited for it.

**Fix.** `sync` and strict mounts do not wait for such a marker. The directory's attributes stay in the cluster until a program removes that file.

**Cost.** One more query per directory that `sync` visits.

**Test.** `TestSyncReturnsAfterChmodOfDirectoryWhoseKeyHasABody`.
