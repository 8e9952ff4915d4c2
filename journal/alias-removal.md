# `rm -r` fails on an object beside a directory of its name (open)

- **Case:** tools/11. **Found by** the independent test of the operator's tools.
- **Symptom:** `rm` lists `out` and `out%s3object`, and removes the directory. The unlink of the alias then gives `ENOENT`. Nothing is lost, and a second `rm -r` succeeds.
- **Cause:** `restoreAliasName` gives the object its plain name as soon as the directory is gone.
- **Fix:** not attempted, for lack of time. Lookups and unlinks of the alias would have to resolve to the plain name, in the gateway and in the mount's directory cache.
- **Test:** `TestKnownBugAliasDisappearsDuringARecursiveRemoval`.
