# After a takeover, the unlock of an NFS holder published nothing

- **Found by** an independent tester (a model), once. It did not repeat in about 900 scripted changes of the gateway.
- **Symptom:** a `flock` holder changed its gateway during a write, an `ftruncate` and an `fsync`. All calls succeeded, the next holder read the previous content, and the write became a conflict copy.
- **Method:** the record of that run was not kept, so it is unknown which order it had. Reading the takeover gave two that have this result, and each then failed at its first forced run.

| Cause | Fix |
|---|---|
| A staged draft named the first opener of its view, and a takeover restored that user as the author. If another user had the file open first, the holder's unlock took the draft for that user's, and left it. So did the unlock of a lock file. A close published it only for the user that had reclaimed first. | A draft is staged with its author. Each reclaimed open of that user must publish it, and the takeover does if there is none. |
| A gateway that had refused the session of a LOCK remembered that for two minutes, also after its repetition elsewhere. An interrupted unlock at that gateway then passed for the interrupted LOCK, which must publish nothing. | A takeover uses only the cluster's list of unrepeated calls. That can be outdated too, so a draft that was staged under the lock is published in any case. |

- **Also fixed:** Linux reports no error of an unlock or a CLOSE, and `fsync` left a holder's edit alone because it can merge. It now fails with `EIO` where no merge is possible: after another save of written bytes, if the edit truncates, or if that save has ignored a lock on the whole file. An `O_TRUNC` rewrite still loses without an error, as the contract says.
- **Wrong guesses:** a stored snapshot that outlives an advance, and the anonymous stateid that Linux uses for a SETATTR during its recovery. Both keep the draft.
- **Cost:** none measured. The audit log now names the writer of a shared view, or no user if several have written.
- **Limit:** a save that arrives after the last `fsync` still wins without an error for the holder.
- **Tests:** `test/nfs/restored_authors_test.go`. 13 of its 16 cases failed before.
