# Other conflict copies kept a mode from before chmod

- **Case:** programs/04. **Found by** the independent test of programs.
- **Symptom:** the copy of a PUT that a stale reader replaced was `0644` after a `chmod 600` of the file. A save that a PUT displaced kept setuid.
- **Cause:** only the copy of a losing save was [restricted](conflict-copy-mode.md).
- **Fix:** every copy of a regular file is, against the entry at its name or the mode that the displacing PUT states. A `chmod` or `chown` also reaches the record of the name's last object write.
- **Cost:** one read of the state per copy. A losing rename of a hard link keeps its mode, which its other names share.
- **Test:** `TestEveryConflictCopyIsAsPrivateAsItsFile`.
