# A wait for an NFS close timed out, and gave old or empty content

- **Found by** independent testers (models), and listed as known issues.
- **Cause:** each wait for a close ended with a timer, after which the lookup answered as if no close could come.

| Case | Before | Now |
|---|---|---|
| A rewrite under a lock file is still open after 5 s | The next holder read the previous content | Each staging repeats the lock file. While the draft lasts, the opens of a host that holds that lock fail. |
| A new file is renamed before its flush | Empty after 5 s, or a prefix at once if its writeback had begun | Opens fail until the flush, which is published |
| The host is silent after a commit | The previous content after one lease | The wait ends with the draft, or fails after five leases, between 25 and 50 s |
| Linux renames a used target away before it replaces it | `ENOENT` between the two RENAMEs | A lookup that misses the name waits for a callback and for that RENAME |

- **Rejected:** an error for every reader of a guarded rewrite. An unrelated `job > out` of the same user sends the same requests, and `ls -l` would fail on all hosts for hours. Ending the lease of a silent host when a lookup waits would make the answer definite, but any `ls -l` could then cost a host without locks its cached writes.
- **Regression of the first fix,** found by a tester (a model): after a script had started a daemon under a lock, `stat`, `rm` and the opens of its own host failed for the new output file. Only requests for the content fail now, and not on the host that shares the draft. A `stat` describes the saved revision.
- **Partly undone:** the waiters of `( flock 9; ... ) 9>lock` passed for rewriters, and a quarter to a half of the jobs failed. The lock file itself is now exempt. So is an empty file, which the next holder can thus still read as empty after 5 s.
- **Also found:** a takeover redirected the probes of every host with the same name, so one machine behind an address answered for another. It now goes by the lease.
- **Cost:** a file that is renamed while empty and stays open gives other hosts `EIO` from 5 to 60 s after the rename. If a host and its gateway both fail, a file that it had just flushed gives `EIO` for up to an hour. That covers all its flushed, open files if that gateway also led their shard. A draft that stays open costs one callback. Another host's lookup of a name that was unlinked in use can wait 200 ms.
- **Open:** the object of a renamed file is empty until the flush. The minute is a bound on Linux's default writeback, not a proof. A large file whose writeback has committed a part looks as if it had been synced. Listings and object clients can miss a replaced name. Before `node finalize`, the next holder still gets the previous content.
- **Tests:** `test/nfs/unflushed_test.go`.
