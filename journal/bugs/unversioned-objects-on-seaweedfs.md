# Objects from before versioning were misread on SeaweedFS

- **Cases:** programs/06, programs/07. **Found by** the independent test of programs.
- **Symptom:** a listing imported replaced and deleted objects as current. The conflict copy of an edit of such an object was unreadable.
- **Cause:** it always lists the version `null` as the latest, with a wrong ETag unless it has exactly one chunk. It compares `If-Match` with the current version, whichever version is read.
- **Fix:** such a listed version is described by its HEAD, and is the latest only if no other is. A refused read is repeated without the condition if HEAD has the ETag, and its response is compared too.
- **Cost:** two requests for each such version in a listing, and for each such read.
- **Tests:** `TestListingDescribesObjectsFromBeforeVersioningAsHeadDoes`, `TestObjectsFromBeforeVersioningAreServedOnSeaweedFS`.
