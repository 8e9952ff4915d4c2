# The kernel served a directory's old path

- **Case:** locks/07, guards/16. **Found by** the independent test of the locks, and the independent test of the guards.
- **Symptom:** a path resolved after another host's rename had returned. On a `--root-squash` host a lookup panicked.
- **Cause:** a recall could not expire an entry during this host's own change of the directory. The check for whether an entry may be cached used a parent node that could be gone.
- **Fix:** entries have no timeout, as before Linux 6.2. The expiry and that check are deleted.
- **Cost:** one LOOKUP for each directory of a path, which the mount answers from its lease. The time was not measured.
- **Tests:** `TestOldPathEndsWithTheRenameOfADirectoryThatThisHostChanges`, `TestSquashedLookupSurvivesTheEvictionOfASecondNodeOfItsDirectory`.
