# On MinIO with encryption no rmdir was exported

- **Case:** clients/05. **Found by** the second independent test of clients.
- **Symptom:** the marker stayed, as a stuck key.
- **Cause:** HEAD reports an encrypted marker with a 96-digit ETag, and writes and listings with its last 32 digits.
- **Fix:** the client keeps those 32 digits.
- **Cost:** none.
- **Tests:** `TestEncryptedMarkerIsDeleted`.
