# Node gave different directories one inode number

- **Case:** clients/23. **Found by** the independent test of the clients.
- **Symptom:** 300 directories had about 270 values of `ino`.
- **Cause:** a directory's id has its home shard above bit 51, and a JavaScript number has 53 bits.
- **Fix:** `st_ino` and `d_ino` omit the home shard. The rest is unique. The root of a mount keeps its whole id.
- **Cost:** the numbers of directories change once, at the upgrade of a host.
- **Test:** `TestInodeNumbersFitADouble`.
