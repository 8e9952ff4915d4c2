# A recovery made private files world-readable

- **Case:** procedures/01, procedures/10. **Found by** the independent test of the operator's procedures.
- **Symptom:** after `recover`, a file that had inherited `0600` had `0644`, and a root whose mode was set under cluster version 2 had `0755`. The report said nothing.
- **Cause:** those permissions were only in the entries, which a recovery clears.
- **Fix:** after its exports and deletes, a recovery walks the surviving entries from the root. It copies each object that would be exposed onto itself with its permissions, and writes
  the missing markers and `.duplexfs/root`. An object that cannot be copied is reported, and its entry gets the permissions back as an annotation. A new leader of the root's shard also writes a missing `.duplexfs/root`.
- **Rejected:** annotations for all entries. They apply only after service has resumed, so the files would be readable meanwhile.
- **Cost:** a scan of the entries, one HEAD per private file that no gateway has exported, and the copies, all while the cluster is suspended. A file that is not exposed can still inherit another owner.
- **Test:** `TestRecoveryKeepsPermissionsThatNoObjectStores`. It denies the permission records of archived objects: on a slow machine, the check that follows a chmod had stored one before the loss, and the report rightly omitted that key.
