# A restore used the current permissions of the root

- **Case:** procedures/03. **Found by** the independent test of the operator's procedures.
- **Symptom:** after `chmod -R 777` of the mount, `restore /` left the root `0777` and gave `0666` to objects that had inherited `0640`.
- **Cause:** the root has no marker, and `restore` skipped `.duplexfs/root`.
- **Fix:** the versions of that key serve as the root's markers, and a restore of `/` sets the root first. The first change of the root also stores the permissions from before it,
  so the oldest version answers for any earlier time.
- **Cost:** one more HEAD for each `chmod` or `chown` of the root, and one for each restored key that inherits.
- **Test:** `TestRestoreUsesTheFormerPermissionsOfTheRoot`.
