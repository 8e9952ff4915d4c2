# `sync` returned while writes into a removed directory were in flight

- **Found by** an independent tester (a model). c57fb860 has it too.
- **Symptom:** with writes that take 2 s, a removed file became current after "Both sides agree". An erasure would have missed that version.
- **Cause:** a path without an entry waited only for the keys that the bucket listed. The wait for marked keys skipped those of moves.
- **Fix:** such a path waits for the marked keys below it too, and both classes of marks count.
- **Cost:** one more query for each shard and wait.
- **Test:** `TestSyncWaitsForTheWritesIntoARemovedDirectory`.
