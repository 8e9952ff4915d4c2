# Commands confused the object `out` with the directory `out/`

- **Case:** tools/06. **Found by** the independent test of the operator's tools.
- **Symptom:** `fsck out` skipped the tree, and `restore out%s3object` reverted it.
- **Cause:** both names became one key.
- **Fix:** an alias names only the object, and the plain name the directory if there is one.
- **Cost:** one more path resolution per command.
- **Tests:** `TestCommandsTellAnObjectFromTheDirectoryWithItsKey`.
