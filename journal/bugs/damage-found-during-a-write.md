# A write forgot the damage that a read had just found

- **Found by** `TestCorruptCopyIsNeverReturnedAndIsRepaired`, once, at a load average of 500. The damage was logged, and the copy was not repaired within 90 s.
- **Cause** (from reading, and then forced): a chunk's file is visible before its directory is synced. A read in that interval marked it as damaged, and the write then removed the mark. The copy counted as intact until the next read or scrub. No wrong byte was returned.
- **Fix:** a write removes only a mark that existed when it began.
- **Test:** `TestDamageThatIsFoundBeforeTheWriteReturnsIsRemembered`, which failed without the fix.

| Option | Why not |
|---|---|
| Remove the mark before the write | Not built. A former replica would take the damaged file for a copy during its repair, and delete its own |
