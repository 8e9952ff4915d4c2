# An NFS lock holder lost its write after it had emptied its file by name

- **Found by** an independent tester (a model).
- **Symptom:** after `exec 9<>pid; flock 9; : >pid; echo $$ >&9`, the file was empty and no call had failed.
- **Cause:** the truncation has its own view, and any later edit of the holder's view could restore truncated bytes, so it became a conflict copy.
- **Fix:** the holder's view advances at a WRITE that Linux cannot have padded from a cached page. Any other fails at its commit.
- **Rejected:** letting the truncation join the holder's view, because Linux would then hide its close and `flock f sh -c 'cp new f; gzip f'` would read the old content.
- **Open:** a shorter PID. Linux reads the page and pads the write to the size that it has cached: `99\n` arrives as `99\n4\n`. Serving that READ from the empty file would give zeros instead, which a program can also have written.
- **Tests:** `TestHolderWritesAfterItHasEmptiedItsFileByName`, `TestHolderDoesNotRestoreTheBytesThatItHasTruncatedByName`.
