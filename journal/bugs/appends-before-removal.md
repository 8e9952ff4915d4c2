# A reader missed the last appends of a removed file

- **Case:** K20. It was a documented limit.
- **Symptom:** another host appended to a log and removed it. `tail -f` never showed the last lines.
- **Cause:** the gateways kept no revision of a file without a name.
- **Fix:** the forwarding record keeps the last extents of a file whose last save appended. A read-only handle fetches them if they continue its base, and if the last name was in its host's prefix.
  The record has no reference to its chunks. They outlast the removal by their grace period of 80 s, and the gateway confirms and pins them before it replies.
- **Not done:** references from the record. They would add 20 s, and each path that overwrites or reclaims a record would have to release them.
- **Limits:** over 256 extents; a read after the record or a chunk has expired; a file with one save, for which each removal would have to store content;
  writable handles; strict mounts; and a removal by the API. A removal by the reader's own host fetches the newest revision first. Such a handle keeps its snapshot.
- **Cost:** up to 256 KiB of content in each such record, and one or two requests for each reader of a removed file.
- **Tests:** `test/contract/removed_files_test.go` and `removed_logs_test.go`. None lets a chunk expire.
