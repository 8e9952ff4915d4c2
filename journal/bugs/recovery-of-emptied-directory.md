# `recover` dropped a directory that had just been emptied

- **Case:** procedures/13. **Found by** the independent test of the operator's procedures.
- **Symptom:** a program removed the last file of a prefix without a marker. The majority was lost within 2 s, and after `recover` the directory was gone.
- **Cause:** only the periodic empty check creates that marker, and a suspended shard does not run it.
- **Fix:** the walk that stores permissions also writes the marker of each directory that `namespace.AwaitsMarker` selects.
- **Cost:** an empty directory stays if an object client had emptied it and its removal was in transit between two shards.
- **Test:** `TestRecoveryKeepsImplicitDirectoriesThatAProgramHasEmptied`.
