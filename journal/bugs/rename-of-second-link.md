# The rename of a second hard link saved nothing

- **Case:** hosts/11. **Found by** the independent test of programs on the mount.
- **Symptom:** after write, `link` and a rename of that link over a document, both sides showed an empty document until the close.
- **Cause:** the mount selected the handles to save by name, and keeps one name for all handles of an inode.
- **Fix:** it also considers the linked files of the source's directory, and compares their inodes with that of the source.
- **Cost:** one lookup for each such file that the renaming process has changed.
- **Test:** `TestRenameOfASecondLinkSavesTheOpenFile`.
