# `fsync` through a second descriptor saved nothing

- **Case:** mount/12. **Found by** the independent test of the mount.
- **Symptom:** a record that the descriptor could read was gone after a crash of the host.
- **Cause:** `Sync` saved only its own handle.
- **Fix:** it also saves the writer that the handle previews and the handles with `O_APPEND` writes, and returns their errors.
- **Cost:** one save for each such writer. The time was not measured.
- **Tests:** `TestSyncSavesTheBytesThatItsDescriptorReads`.
