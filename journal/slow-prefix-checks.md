# A directory with 2,000 subdirectories timed out on SeaweedFS

- **Case:** retest-gateway/07. **Found by** the independent retest of the gateway. It is a regression from [the fix of omitted keys](unordered-listings.md).
- **Symptom:** on a loaded machine `ls` gave `EIO` after 60 s. Before that fix it took 2 s.
- **Cause:** each common prefix was confirmed with a ListObjectVersions, for which SeaweedFS reads all siblings of the prefix. So the time was quadratic.
- **Fix:** a prefix exists if HEAD finds the first key of its ListObjectsV2. Only the other prefixes are scanned, so only a scan removes one from a listing. In concurrent runs the case took 11 s instead of 59.5 s.
- **Rejected:** trusting ListObjectsV2 alone. It lists deleted objects from before versioning, and omits current keys after many deleted ones.
- **Cost:** one HEAD for each subdirectory on that store. Each subdirectory whose keys are all deleted still needs the scan.
- **Tests:** `TestPrefixWithAListedCurrentKeyNeedsNoVersionListing`, `TestPagedListingsAreCompleteAndOrdered`.
