# rclone skipped an edited file, or called it corrupt

- **Case:** connectors/10. **Found by** the independent test of the connectors.
- **Symptom:** after a file edit, `rclone sync` left its mirror stale, and `rclone copy` reported different digests.
- **Cause:** the new version inherited the items that describe the old bytes.
- **Fix:** `md5chksum`, `mtime` and `s3cmd-attrs` are inherited only with the same ETag. Dropping the digest alone failed, because `rclone sync --checksum` then compares only sizes. So it is computed again, up to 1 GiB.
- **Cost:** each export of new bytes to such an object reads the whole file. Not measured.
- **Tests:** `TestDigestOfOldBytesIsNotInherited`.
