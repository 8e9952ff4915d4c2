# Commands used the former path of a mounted subdirectory

- **Case:** tools/04. **Found by** the independent test of the operator's tools.
- **Symptom:** after a rename of the directory of a `--subdirectory` mount, `restore MOUNT/f` reverted a file of the directory that had taken the old name.
- **Cause:** the path came from the mount table.
- **Fix:** the command asks a gateway for the current path of the mount's root.
- **Cost:** one more call for a path in such a mount.
- **Tests:** `TestCommandsFollowTheRenameOfAMountedSubdirectory`.
