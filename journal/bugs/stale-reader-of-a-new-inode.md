# A stale reader that renamed a file first dropped a PUT with a new inode

- **Case:** desktop/02. **Found by** the independent test of desktop programs.
- **Symptom:** a process read a file, and a PUT gave the name a new inode, after a DELETE or because the file had a hard link. The process renamed or linked the file, and unlinked or overwrote it under the new name. The PUT was in no file.
- **Cause:** only the record of the inode follows a file to another name, and the process had none for the new inode.
- **Fix:** a rename or a link of a name that the process last read before its latest object write records a read of the revision before that write.
- **Cost:** the needless copy of a [stale reader's unlink](stale-reader-unlink.md) now also follows such a rename, as when a process reuses a name and lets a child read the file.
- **Test:** `TestStaleReaderThatMovesANewInodeKeepsThePut`.
