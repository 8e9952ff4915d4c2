# A false 404 destroyed saved files

- **Case:** connectors/02. **Found by** the independent test of the connectors.
- **Symptom:** for 3 s a reverse proxy answered `404 page not found`. Saved edits became conflict copies without their unchanged bytes, and
  31 of 300 moving files ended in no current object. `status` said healthy.
- **Cause:** every status 404 meant "deleted", and counted as contact with the bucket. The export then imported a delete, or salvaged the file.
- **Fix:** a 404, 405 or redirect without an S3 error code (for HEAD, without a request id) is `Unavailable`, and leaves the outcome of a write unknown.
  A HEAD of a version reports it absent only if a version listing agrees. A delete is imported only if a listing has a marker above the base, or lacks the base.
  For a store that sends no request id, the listing decides each 404.
- **Cost:** one listing for each imported delete and each absent version. A write that a proxy answers with 404 waits 25 s. Latency was not measured.
- **Tests:** `TestFalseNotFoundDeletesNothing`, `TestStoreWithoutRequestIDsIsServed`.
