# On MinIO a large object of the type multipart/form-data was never exported

- **Case:** clients/26. **Found by** the second independent test of clients.
- **Symptom:** the key stayed stuck.
- **Cause:** MinIO takes the POST that starts the upload for a form.
- **Fix:** after that refusal the upload gets the default type, with a warning. Changing the letter case of the type failed, because MinIO ignores it.
- **Cost:** such a file loses its content type.
- **Tests:** `TestLargeObjectWithTheTypeOfAFormIsExported`.
