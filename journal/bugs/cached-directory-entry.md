# The kernel served a directory's old path

- **Case:** locks/07, guards/16. **Found by** the independent test of the locks, and the independent test of the guards.
- **Symptom:** a path resolved after another host's rename had returned. On a `--root-squash` host a lookup panicked.
- **Cause:** a recall could not expire an entry during this host's own change of the directory. The check for whether an entry may be cached used a parent node that could be gone.
- **Fix:** entries have no timeout, as before Linux 6.2. The expiry and that check are deleted.
- **Cost:** one LOOKUP for each directory of a path, which the mount answers from its lease. The time was not measured.
- **Tests:** `TestOldPathEndsWithTheRenameOfADirectoryThatThisHostChanges`, `TestSquashedLookupSurvivesTheEvictionOfASecondNodeOfItsDirectory`.

## Calls that the mount cannot identify

Entries have since got a [timeout and a guard](../decisions/cached-directory-entries.md), which asked for the caller's system call.

- **Symptom:** an open through io_uring found a file under its directory's old name, after another host's rename had beaten this host's own.
- **Fix:** while the entry is known to be valid, the guard refuses each call that is not known to name the directory by a descriptor.
- **Cost:** in that interval, an `fstat` of that directory through io_uring or by a process that the mount may not trace can fail with `ESTALE`.
- **Open:** an open of the directory itself with `O_PATH` sends no request. A reply that a thread applies over 20 ms late can still renew the entry for an unidentified call.
- **Tests:** `TestOldPathOfARingEndsWithTheRenameThatBeatsThisHostsOwn`, `TestKnownBugPathOpenFindsTheOldNameDuringThisHostsOwnRename`.
