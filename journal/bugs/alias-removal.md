# `rm -r` failed on an object beside a directory of its name

- **Case:** tools/11. **Found by** the independent test of the operator's tools.
- **Symptom:** `rm` listed `out` and `out%s3object`, and removed the directory. The unlink of the alias then gave `ENOENT`.
- **Cause:** `restoreAliasName` gives the object its plain name as soon as the directory is gone.
- **Fix:** for a minute after a host removes or renames the directory, an alias that it has seen resolves to the plain name, if that has the same inode.
- **Cost:** on that host, `stat` finds a name that no listing shows for that minute.
- **Test:** `TestAliasResolvesAfterItsHostHasRemovedTheDirectory`.
