# One unanswered delete restored earlier uploads

- **Case:** sync/15. **Found by** the independent test of synchronization.
- **Symptom:** after one lost reply, the scan made conflict copies of multipart objects that had been deleted earlier.
- **Cause:** every marker above a multipart version passed for that delete.
- **Fix:** a marker can be the abandoned delete only if it is not a known deletion, is newer than the version that the delete named, and lies above a version with its ETag.
- **Cost:** one listing of the whole history for each such audit.
- **Tests:** `TestUnansweredDeleteRestoresNoEarlierUpload`.
