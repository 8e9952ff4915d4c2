# A large file that was recreated faster than it uploaded never reached the bucket

- **Case:** desktop/04. **Found by** the independent test of desktop programs.
- **Symptom:** a job removed and wrote a file of 12 MiB every 3 s, and an upload took longer. The key had no object for 100 s and 31 saves.
- **Cause:** each removal aborted the upload. The guard against that counted renames for each inode, and each save had a new one.
- **Fix:** a key remembers such an abort for 10 minutes. Its next uploads continue until it has had no file for 20 s. The longest time without a new version in that job is now 16 s (one run).
- **Regression:** it also continued the uploads of a [reused temporary name](reused-temporary-name-upload.md).
- **Cost:** the second removal of a large file at one key can be 20 s later in the bucket, and its upload can complete first.
- **Test:** `TestLargeFileThatIsRecreatedDuringEachUploadIsExported`.
