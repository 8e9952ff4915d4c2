# A large file with a control character in its name was never exported

- **Found by** the review of the bucket connector, and shown with a proxy.
- **Symptom:** the key was stuck.
- **Cause:** the responses of a multipart upload repeat the key, and Go's XML decoder rejects references to control characters.
- **Fix:** a result or an error that fails to decode is decoded again with those characters replaced.
- **Cost:** none.
- **Test:** `TestLargeFileWithAControlCharacterIsExported`.
