# Without a feed, a directory rename moved 16 keys

- **Found by** a run on MinIO and SeaweedFS, and then on the simulated store without a queue.
- **Symptom:** `mv` of a new prefix with 2,302 objects returned 0 and left 2,286 of them behind.
- **Cause:** a lookup imports the first 16 keys of a prefix in a listed directory, and leaves the others to their events. The import before a rename trusted that listing.
- **Fix:** while the feed is stale or absent, the import of a subtree compares each listed directory with the bucket again.
- **Cost:** in that state a directory rename, `import` and `sync` list the subtree once more, so the rename does not take constant time.
  The independent test of this fix measured 5.7 s for 6,000 subdirectories, and `EIO` after 60 s for 80,000 (retest-gateway/05, open). Leaving keys behind was worse.
  Without events only a listing shows the keys, so no rename that moves them all takes constant time. One listing without a delimiter would need fewer requests; it was not built.
- **Tests:** `TestDirectoryRenameWithoutAFeedMovesEveryKey`, `TestKnownBugDirectoryRenameWithoutAFeedListsEverySubdirectory`.
