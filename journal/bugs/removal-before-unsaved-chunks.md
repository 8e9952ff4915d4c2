# `node remove` lost the unsaved bytes of an open file

- **Case:** faults/02. **Found by** the independent test of the core under faults.
- **Symptom:** a program wrote a large file while the cluster had one gateway. The cluster grew, and that gateway crashed during its drain. `node remove` succeeded, and so did the later `fsync`, but the file was unreadable.
- **Cause:** [the removal](removal-before-chunk-copies.md) waited only for referenced chunks.
- **Fix:** it also waits for a held chunk that is known to be written. The first pin records that. With one replica, the write records it before it returns.
- **Rejected:** waiting for every held chunk. A gateway that crashes during a write leaves a held record without any copy, which would block its own removal for 72 hours.
- **Not covered:** two gateways that have the only two copies are drained, crash and are removed, all before the chunk's first pin.
- **Cost:** one stored field. One more command for each chunk that stays unsaved until a pin, and for each held chunk of a sole gateway.
- **Tests:** `TestRemovalWaitsForTheOnlyCopyOfAnUnsavedChunk`, `TestRecordOfInterruptedWriteIsNotInUse`.
