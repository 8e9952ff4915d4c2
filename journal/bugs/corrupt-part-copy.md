# SeaweedFS corrupted large encrypted files

- **Cases:** clients/16, upgrade/03. **Found by** the second independent test of clients, and that of upgrades.
- **Symptom:** a rename of 80 MiB gave other bytes, and an append made a file unreadable on both sides.
- **Cause:** its UploadPartCopy from an SSE-S3 object gives wrong bytes, and the gateway trusted it.
- **Fix:** the probe copies an encrypted part and reads it back. If that fails, encrypted files are downloaded and uploaded.
- **Cost:** six more requests at each start. On such a store an edit of an encrypted file transfers all of it.
- **Tests:** `TestStoreThatCorruptsCopiedPartsGetsEveryByte`.
