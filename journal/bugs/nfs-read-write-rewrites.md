# Read-write opens with `O_TRUNC` were published in part, or mixed

- **Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A writeback published half of the rewrite of an empty file | Linux sends no SETATTR for an empty file, and only write-only opens were redirected to an OPEN by name | Each open for writing is |
| Two calls of Go's `os.Create` on one host mixed | Every read-write open joined a read-write view | One with `O_CREAT` and `O_TRUNC` does not join an unlocked rewrite |

- **Cost:** two more round trips for a read-write open of an empty file that the host has looked up, such as a lock file.
- **Undone:** a read-write open without `O_CREAT` first counted as a rewrite too. A tester (a model) showed that the lines of such a logger then lost to any other append. Linux sends both opens alike, so that rewrite can still be published in part.
- **Tests:** `TestReadWriteRewriteOfAnEmptyFileIsPublishedWhole`, `TestReadWriteRewritesOfOneHostDoNotMix`.
