# A prefix that MinIO excludes from versioning was served

- **Case:** clients/25. **Found by** the second independent test of clients.
- **Symptom:** an export destroyed the object that it replaced.
- **Cause:** the check read only the status of versioning.
- **Fix:** an exclusion that can match a served key is treated as suspended versioning, and the gateway names it.
- **Cost:** a gateway for such a bucket no longer starts.
- **Tests:** `TestBucketThatExcludesServedKeysFromVersioningIsRefused`.
