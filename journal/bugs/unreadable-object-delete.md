# The unlink of an unreadable object never reached the bucket

- **Case:** connectors/13. **Found by** the independent test of the connectors.
- **Symptom:** the key stayed stuck, behind a proxy that emulates the documented rule of Amazon S3.
- **Cause:** a delete with `If-Match` also needs `s3:GetObject`.
- **Fix:** if such a delete is denied and so is the HEAD, the gateway compares the ETag from a listing, deletes unconditionally, and verifies what its marker hides. If it may not remove that marker, the audit restores the hidden version.
- **Cost:** two HEAD pairs and three listings more for such a delete.
- **Tests:** `TestUnreadableObjectsAreDeleted`.
