# A HEAD response without a length emptied a file

- **Case:** objects/11. **Found by** the independent test of the object side.
- **Symptom:** if a proxy omitted `Content-Length` during an import, the file stayed empty, and an append replaced the object. Without `ETag`, the next save was never exported.
- **Cause:** a missing header was decoded as 0 or as an empty string. A missing `Last-Modified` would likewise have made a racing PUT look old.
- **Fix:** such a response is completed from the listing of the same version, and otherwise counts as no answer.
- **Second fix:** the first one exempted directory markers and unversioned objects. Their length now comes from the listing too, unless the ETag is that of no bytes. A marker that the store does not list counts as empty.
- **Failed attempt:** the same check in every HEAD failed the probe and the listings of SeaweedFS, whose own directories have no length.
- **Cost:** a listing and a second HEAD for each such response.
- **Tests:** `TestHeadResponseWithoutAHeaderIsCompletedFromAListing`, `TestHeadResponseWithoutLengthOfAnUnversionedObjectIsCompleted`, `TestHeadResponseWithoutLengthOfAMarkerIsCompleted`.
