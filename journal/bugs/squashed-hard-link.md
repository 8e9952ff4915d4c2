# Squashed root linked other users' files

- **Case:** a lead. **Found by** the independent test of the guards.
- **Symptom:** `ln` of another user's `0600` file succeeded.
- **Cause:** the kernel exempts `CAP_FOWNER` from `fs.protected_hardlinks`.
- **Fix:** the mount applies that rule to callers with a squashed capability. The open of a FIFO, from the same lead, sends the mount no request, and reaches no stored data.
- **Cost:** the rule applies to them even if the host has turned it off.
- **Test:** `TestSquashedRootLinksOnlyFilesThatItCanChange`.
