# A lock or lseek mixed a new file with a racing write

- **Case:** programs/09, programs/10, programs/18. **Found by** the independent test of ordinary programs.
- **Symptom:** a program created a file, and a PUT or another host's save landed. After any lock, a `SEEK_END` or a change beyond the end, its shorter content replaced only the start, with no conflict copy.
- **Cause:** the handle had advanced, and each of those calls counted as a read of the new content.
- **Fix:** the handle remembers its empty file until it reads or saves. A save that would change an unread object write, or overwrite an unread save, starts from that file and becomes a conflict copy. After a lock it may replace a whole save, and without a truncation also edit one, as the users of a shared table do.
- **Not done:** deciding at the first write would give a copy to each contender that opens a PID file with `O_TRUNC`, locks it and replaces it.
- **Cost:** such a contender gets a copy if it found the file empty, and writes fewer bytes than the previous holder.
- **Tests:** `TestWriterOfEmptyFileIsNotMixedWithUnreadSave`, `TestLockOfCreatorKeepsUnreadPut`.
