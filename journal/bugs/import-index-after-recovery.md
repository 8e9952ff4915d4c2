# After `recover`, a stale reader dropped a PUT in the root directory

- **Found by** reading the code for procedures/19.
- **Symptom:** a process read a file in the root, the cluster was recovered from an outdated replica, a PUT replaced the file, and the process rewrote it. The PUT had no conflict copy.
- **Cause:** the mount identifies what a process has read by the Raft index of the import. The surviving log was shorter, so the later import had the lower index.
  Other directories get new inode numbers, so that earlier reads in them count as index 0.
- **Fix:** each recovery raises `Rounds.IndexOffset`, which every stamp adds to its index.
- **Cost:** up to 4 more bytes for each stored index after a recovery.
- **Test:** `TestStaleReaderKeepsAPutAfterRecoveryFromAShorterLog`.
