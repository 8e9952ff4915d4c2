# After a save, Samba granted an exclusive open beside an open reader

- **Found by** an independent tester (a model).
- **Cause:** the reader was left behind, so the file got another `st_ino`, by which Samba keys its share modes.
- **Fix:** the number stays while a handle is open that came from an `O_PATH` descriptor. Samba opens each file that way, and nginx and `tail` do not.
- **Rejected:** a mount option, which would leave the default wrong.
- **Cost:** while Samba has such a file open, `tail -F` on the same mount does not notice a rewrite.
- **Test:** `TestInodeNumberStaysWhileAReaderIsOpenThroughAPathDescriptor`.
