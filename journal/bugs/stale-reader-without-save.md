# A stale reader dropped a PUT when no save of its own took the name

- **Case:** clients/15, clients/17, and the lead "through a hard link". **Found by** the independent test of the clients.
- **Symptom:** a PUT was in no current object after a process that had read the older file replaced it with a symlink, or with a file whose save lost to a
  second PUT. The same happened if the process had read the file through another hard link.
- **Cause:** only an applied save, a rename and a link carried the last read. An import gives a hard-linked name a new inode, which the read history did not know.
- **Fix:** a create carries the last read too, and makes the copy at once. `Stat.FormerInode` names the inode that an import separated the name from.
- **Cost:** each create walks the cached path. A process that reads the other link after the PUT, and then overwrites the object, makes a needless copy. Not measured.
- **Tests:** `TestStaleReaderThatCreatesSymlinkKeepsThePut`, `TestStaleReaderWhoseSaveLosesToSecondPutKeepsTheFirst`, `TestStaleReaderOfHardLinkKeepsThePut`.
