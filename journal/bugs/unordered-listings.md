# SeaweedFS's listings omitted keys

- **Cases:** among clients/18, clients/19, clients/20 and upgrade/04. **Found by** the independent tests of clients and of upgrades, and again by a run on SeaweedFS 4.18.
- **Symptom:** paged listings lacked keys such as `a` beside `a-1`, or `d-1/x` beside `d/x`, and ended early after deleted keys.
- **Cause:** it fills a page of versions in the order of its own paths, `KEY.versions`, and sorts it afterwards. ListObjectsV2 counts deleted keys toward the limit, and then reports the last page.
- **Fix:** if the probe finds that layout, both listings are built from version listings of one directory at a time. The keys that a truncated page can lack follow from its last item, and each is listed by its own path.
- **Cost:** on that store, two requests per directory of a recursive listing and per history of a key, and a few per truncated page.
- **Tests:** `TestPagedListingsAreCompleteAndOrdered`.
