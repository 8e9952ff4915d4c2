# MinIO's listings ended early

- **Cases:** among clients/18, clients/19, clients/20 and upgrade/04. **Found by** the independent tests of clients and of upgrades, and again by a run on MinIO.
- **Symptom:** a listing that started at a key inside `d/` ended early, if many keys began with `d-` or `d.`.
- **Cause:** after a plain marker MinIO counts some earlier keys toward the limit. Its own `NextKeyMarker` avoids that with a tag, which the gateway compared as part of the key.
- **Fix:** the tag is removed. A last page after a marker is requested again with the tag that starts a new cached listing.
- **Failed attempt:** removing the tag alone exposed every later page to the early end.
- **Cost:** on MinIO, one more LIST for each listing of several pages.
- **Tests:** `TestPagedListingsAreCompleteAndOrdered`, `TestLastPageIsConfirmedOnAStoreWithCacheTags`.
