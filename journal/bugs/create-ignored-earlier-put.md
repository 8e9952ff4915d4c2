# A create or a rename lost to a change that had returned before it

- **Found by** two independent testers (models).
- **Symptoms,** each with an event that was a second or more late:
  - A create of a key that a PUT had just written gave an empty file, even with `O_EXCL` or `O_APPEND`. Its save became a conflict copy.
  - A file that was renamed to a just-deleted key became a conflict copy, so the key stayed absent.
  - A PUT and a delete after a create, a rename or a directory move had no effect: the first export passed `If-None-Match`, and the deleted key returned.
- **Cause:** only the open of an existing file asked the bucket. Otherwise the absence of an event counted as the absence of a change.
- **Fix:** each create, link and rename sends one HEAD for its new key, beside the check of its source, and imports what it finds. The rename of a directory also sends a listing.
  The file records the newest version or delete marker that this has seen. If an event later shows a PUT and a delete above that, the file loses as if they had arrived in time. So does a new conflict copy.
  An import's stamp also has a lower bound of the PUT's age, so a PUT that is provably older than a temporary file no longer defeats it.
  If the HEAD finds an unknown delete marker, the call also waits for the key's running import, which can still commit the deleted PUT. That wait sends no request to the store.
- **Remaining:** the store's times have whole seconds. A PUT that came up to 2 s before a temporary file's creation, and is not imported by then, still defeats its rename. After a check has failed for 3 s, the call proceeds and an earlier change counts as a race.
  If the delete's event is lost, or follows a later save of the exported file, the file keeps its name.
  [A later fix](unordered-delete-restored-a-key.md) covers a large prefix and an unreachable bucket.
  [Another](exclusive-create-of-a-deleted-key.md) covers the `EEXIST` that the kernel answers from its lookup.

| Option | Result |
|---|---|
| Decide at the export, from the store's times | No request, but it proves nothing within 2 s, and cannot give `EEXIST` or the old bytes of an append. |
| Send the HEAD without waiting for it | A change just after the call then looks like one before it, so a delete could lose. |
| Overlap the HEAD with the commit | It saves one commit, but a found object must undo a create or a rename that other hosts have seen, also after a crash between the two. Not built. |
| Guess the final name at the creation of a temporary file, and skip the rename's HEAD | It saves one round trip to the store, but misses a delete between the two calls. Not built. |
| **One request in each call** | Chosen. `write`, `fsync` and `close` send none. The HEAD overlaps the check's queries and, for a distant gateway, the lookup of a rename within one directory. |

Medians of 100 calls, with 15 ms added to each HEAD. The ranges are of three alternating runs on a busy machine.

| ms | Before | After |
|---|---|---|
| `open` with `O_CREAT` | 1.0 to 1.4 | 17.9 to 18.4 |
| `write`, `fsync` and `close` | 0.9 to 1.4 | 1.4 to 1.9 |
| `rename` over a file | 1.1 to 1.7 | 18.2 to 18.8 |

At load 1 on separate machines, with a HEAD of 40 ms, a create went from 16 to 75 ms and a rename from 35 to 110 ms. In that run up to five queries ran in sequence with the HEAD.
They now overlap it, which was not measured there. A host's kernel locks the directory during each call, so its creates in one directory run one at a time.

- **Price:** at load 1, 10% of the 30,800 actions a second add a HEAD, which computes to $106 a day. One pair of runs of `bench claims --load 0.01` had $1.12 more for HEADs.
  With all fixes of races, it left 6 retained copies in 1,067 saves instead of 5 in 1,007.
- **Tests:** `TestCreateStartsFromAPutWhoseEventIsLate`, `TestRenameAndLinkStartFromADeleteWhoseEventIsLate`, `TestFileLosesOnlyToAPutAndDeleteThatFollowItsCreation`,
  `TestCreateWaitsForTheRunningImportOfADeletedPut`, `TestFileWithAFailedCheckLosesToALaterPutAndDelete`,
  `TestSequentialCallsGiveTheResultOfTheirOrderUnderLateEvents`, `TestRandomSchedulesWithChecksOfNamesKeepPromises`.
