# Many small edits made a file unreadable

- **Case:** replication/01, replication/02, replication/10, guards/10. **Found by** the independent test of replication and that of the guards.
- **Symptom:** after scattered edits, a rename blocked the messages between two shards for ever. An export took 157 s, and hard links multiplied the list to 4 GB of memory.
- **Cause:** the extent list had no bound, each extent repeated its object reference, and each was read by a request of its own.
- **Fix:** a reference is encoded once, and stuck messages of cluster version 2 are encoded again. Above 65,536 extents times names a save waits for the export, and above 262,144 it fails with `EFBIG`. An export reads covering ranges.
- **Cost:** those waits and that limit, and a new encoding.
- **Tests:** those of `test/sync/scattered_edits_test.go` and `internal/api/model/extents_encoding_test.go`.
