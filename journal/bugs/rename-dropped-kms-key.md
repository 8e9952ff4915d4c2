# A rename over another object dropped the KMS key

- **Case:** clients/11. **Found by** the second independent test of clients.
- **Symptom:** an SSE-KMS object that was moved over a plain one was stored without its key.
- **Cause:** one version supplied all metadata, and the replaced one had precedence.
- **Fix:** the encryption is chosen separately: the more specific of the two, or else the file's own. The probe learns the default key, which a temporary file has.
- **Cost:** one more HEAD when a file replaces one with metadata of its own.
- **Tests:** `TestRenameOverAnObjectKeepsTheSpecificKMSKey`.
