# A reader missed the last appends of a removed file

- **Case:** K20. It was a documented limit.
- **Symptom:** another host appended to a log and removed it. `tail -f` never showed the last lines.
- **Cause:** the gateways kept no revision of a file without a name.
- **Fix:** the forwarding record keeps the last extents of a file whose last save appended. A read-only handle fetches them if they continue its base, and if the last name was in its host's prefix.
- **Still open:** bytes in chunks, which the record would have to hold; over 64 KiB or 256 extents; a read after the record has expired; a file with one save;
  writable handles; strict mounts; and a removal by the reader's own host or by the API.
- **Cost:** up to 64 KiB of content in each such record, and one or two requests for each reader of a removed file.
- **Tests:** `removed_tail_test.go`, `TestKnownBugReaderOfRemovedFileMissesLargeUnexportedAppend`.
