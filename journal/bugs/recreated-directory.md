# A directory that was created again gave ENOENT

- **Case:** recreated-directory. **Found by** the runs on stores without a feed.
- **Symptom:** an object client emptied `job/`. Within a second, `mkdir -p job/stage/input` succeeded, and the next lookup in it failed with `ENOENT`.
- **Cause:** a prune recalls no lease, so a gateway's resolver still had the old directory on that path. The bucket check of a
  lookup took the error for the old directory as the removal of the new one.
- **Fix:** the resolver drops a cached directory that is gone, and resolves the path again. `GetCurrentDirectory` reports a removal only for its own directory.
- **Cost:** one more walk of the path in that case.
- **Test:** `TestPrunedDirectoriesCanBeCreatedAgainWithoutAFeed`.
