# A chown of a new file changed the owner of another user's object

- **Case:** retest-mount/02. **Found by** the independent retest of the mount.
- **Symptom:** a user removed another user's `0600` file, created one with its name and ran `chown` on it. The later conflict copy of the removed object belonged to that user.
- **Cause:** a `chown` [reached the name's last object write](mode-of-displaced-copies.md), which a new inode takes over from the removed one.
- **Fix:** owner and group pass only to an object write that was imported into the same inode. Any other only loses mode bits.
- **Cost:** after a replacement by rename and a `chown`, the copy keeps the owner that the object had.
- **Test:** `TestChownOfANewFileKeepsTheOwnerOfAnEarlierObject`.
