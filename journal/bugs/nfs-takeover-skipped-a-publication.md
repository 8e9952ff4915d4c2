# After a takeover, the unlock of an NFS holder published nothing

- **Found by** an independent tester (a model), once. It did not repeat in about 900 scripted changes of the gateway.
- **Symptom:** a `flock` holder changed its gateway during a write, an `ftruncate` and an `fsync`. All calls succeeded, the next holder read the previous content, and the write became a conflict copy.
- **Method:** the record of that run was not kept, so it is unknown which order it had. Reading the takeover gave the first two below. The random test found the others once it moved the hosts ten times in a round, with `-hosts-interrupt -hosts-moves 10`, and a build that logged each operation traced them. Each failed at its first forced run.

| Cause | Fix |
|---|---|
| A staged draft named the first opener of its view, and a takeover restored that user as the author. If another user had the file open first, the holder's unlock took the draft for that user's, and left it. So did the unlock of a lock file. A close published it only for the user that had reclaimed first. | A draft is staged with its author. Each reclaimed open of that user must publish it, and the takeover does if there is none. |
| A gateway that had refused the session of a LOCK remembered that for two minutes, also after its repetition elsewhere. An interrupted unlock at that gateway then passed for the interrupted LOCK, which must publish nothing. | A takeover uses only the cluster's list of unrepeated calls. That can be outdated too, so a draft that was staged under the lock is published in any case. |
| Linux repeats no interrupted OPEN_DOWNGRADE. The edit or truncation of a read-write descriptor stayed unpublished if its user also had a logger. | The staged draft says whether its author had a read-write open. The takeover publishes it if none is reclaimed. |
| A view beside another view's appends was restored as if those had been a truncation. A locked edit then failed with `EIO`, or became a copy without an error if its unlock had been interrupted. | The stored end says whether the view can edit. It can again if the file has only grown. |
| A restored draft lacks the saved bytes below its writes. The merge compared the newest revision with the written bytes instead, and made a copy. | Bytes of the base are not compared if the file has only grown. |

- **Found on the way, without a takeover:** a logger's second page overtook its first beside a locked edit, and that passed for an overwrite. A log with over 64 KiB of inline bytes lost its description during a lock. Both gave `EIO`, and only the first has a test. A tester (a model) showed that a holder's write beyond what another view had truncated became a copy without an error. Its `fsync` now fails.
- **Also fixed:** Linux reports no error of an unlock or a CLOSE, and `fsync` left a holder's edit alone because it can merge. It now fails with `EIO` where no merge is possible: after another save of written bytes, if the edit truncates, or if that save has ignored a lock on the whole file. An `O_TRUNC` rewrite still loses without an error, as the contract says.
- **Wrong guesses:** a stored snapshot that outlives an advance, and the anonymous stateid that Linux uses for a SETATTR during its recovery. Both keep the draft.
- **Cost:** one query for each such view at a takeover. The new fields are empty until `node finalize`, so the third and the fourth cause remain until then. The audit log now names the writer of a shared view, or no user if several have written.
- **Limit:** a save that arrives after the last `fsync` still wins without an error for the holder.
- **Tests:** `test/nfs/restored_authors_test.go`. 18 of its 21 cases failed before. `TestOvertakenPageOfAnAppendBesideALockedEditIsNoOverwrite` did too.
