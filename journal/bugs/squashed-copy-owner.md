# A squashed host gave root's content to nobody

- **Case:** programs/02. **Found by** the independent test of programs.
- **Symptom:** the conflict copy of a file of root belonged to user 65534, who could then read it. So did a directory that the mount created again.
- **Cause:** the gateway squashed the ids of the base snapshot and of the former directory as if the host's root had created them.
- **Fix:** both keep their owner and group, without a setuid or setgid bit of root. The owner of the winner cannot serve, because it may be gone.
- **Cost:** a modified client on a squashed host can make such a copy or directory for root.
- **Test:** `TestConflictCopyOfASquashedHostKeepsItsOwner`.
