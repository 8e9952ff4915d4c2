# Without a feed, a directory rename moved 16 keys

- **Found by** a run on MinIO and SeaweedFS, and then on the simulated store without a queue.
- **Symptom:** `mv` of a new prefix with 2,302 objects returned 0 and left 2,286 of them behind.
- **Cause:** a lookup imports the first 16 keys of a prefix in a listed directory, and leaves the others to their events. The import before a rename trusted that listing.
- **Fix:** while the feed is stale or absent, the import of a subtree compares each listed directory with the bucket again.
- **Cost:** in that state a directory rename, `import` and `sync` list the subtree once more, so the rename does not take constant time.
  The independent test of this fix measured 5.7 s for 6,000 subdirectories, and `EIO` after 60 s for 80,000 (retest-gateway/05, open). Leaving keys behind was worse.
  Without events only a listing shows the keys, so no rename that moves them all takes constant time.
- **Second fix** (retest-gateway/05): the import first lists the tree without a delimiter, and sums the hashes of the versions and subdirectories of each prefix. It refreshes only the directories whose sum differs
  from that of the key table and the entries. That listing is sequential, so it ends at the first page that covers fewer directories than the import lists at once, 48. SeaweedFS, which needs a request for each directory anyway, omits it.
  With 50 ms for each listing, on a shared machine, 3,000 subdirectories took 1.4 s instead of 4.8 s (one run each).
- **Open:** directories of more than about 20 versions, and all on SeaweedFS, still cost one request each, so a very large tree can time out.
- **Tests:** `TestDirectoryRenameWithoutAFeedMovesEveryKey`, `TestDirectoryRenameWithoutAFeedListsOnlyChangedSubdirectories`, `TestKnownBugDirectoryRenameWithoutAFeedListsEachLargeSubdirectory`.
