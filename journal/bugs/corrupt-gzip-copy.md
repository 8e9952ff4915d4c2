# SeaweedFS corrupted renamed gzip files

- **Case:** programs/01. **Found by** the independent test of programs.
- **Symptom:** after `mv`, a gzip body with a text type was unreadable on both sides.
- **Cause:** its CopyObject and UploadPartCopy corrupt such a body, with or without `Content-Encoding`. Bodies of about 100 bytes survive.
- **Fix:** the probe copies 4 KB of gzip and reads them back. If that fails, the gateway never lets the store copy.
- **Cost:** six more requests at each start. On such a store every rename, `chmod` and edit transfers the whole file.
- **Tests:** `TestRenameKeepsAGzipBodyOnSeaweedFS`.
