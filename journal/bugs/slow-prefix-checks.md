# A directory with 2,000 subdirectories timed out on SeaweedFS

- **Case:** retest-gateway/07. **Found by** the independent retest of the gateway. It is a regression from [the fix of omitted keys](unordered-listings.md).
- **Symptom:** on a loaded machine `ls` gave `EIO` after 60 s. Before that fix it took 2 s.
- **Cause:** each common prefix was confirmed with a ListObjectVersions, for which SeaweedFS reads all siblings of the prefix. So the time was quadratic.
- **Fix:** a prefix exists if HEAD finds the first key of its ListObjectsV2. The other prefixes share version listings, which are split until they are not truncated, and ListObjectsV2 finds their markers. A prefix that is not proven empty is scanned as before. The case took 5 s instead of 59.5 s.
- **Failed attempt:** with the HEAD alone, the same tree with 95% of its keys deleted still gave `EIO`. It now takes 22 s.
- **Rejected:** trusting ListObjectsV2 alone. It lists deleted objects from before versioning, and omits current keys after many deleted ones.
- **Cost:** one HEAD for each subdirectory on that store. A subdirectory that starts with dozens of deleted keys, or with a deleted object from before versioning, can still need its own scan.
- **Tests:** `TestPrefixWithAListedCurrentKeyNeedsNoVersionListing`, `TestEmptiedSubdirectoriesShareVersionListings`, `TestListingOmitsOnlyEmptiedSubdirectories`, `TestPagedListingsAreCompleteAndOrdered`.
