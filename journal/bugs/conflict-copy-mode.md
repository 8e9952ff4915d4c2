# A conflict copy had the mode from before `chmod`

- **Case:** guards/02. **Found by** the independent test of the guards.
- **Symptom:** the copy of a 0600 file was 0644, and that of a setuid file kept the bit with another user's bytes.
- **Cause:** the copy took the attributes that the handle saw at its open.
- **Fix:** the handle follows `chmod` and `chown` on its host, and removes revoked permissions from its copy with the next save. The gateway clears setuid, setgid, and the group and other
  permissions that the winner lacks. The copy takes the winner's owner only if no object write intervened, because a PUT can name any owner.
- **Cost:** a copy can be less open than its writer intended, if the winner is.
- **Tests:** `TestConflictCopyIsNoMoreOpenThanItsFile`.
