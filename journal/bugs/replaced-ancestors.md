# An old working directory reached into another user's private directory

- **Case:** programs/03. **Found by** the independent test of ordinary programs.
- **Symptom:** a shell in the pruned `job/input` read the files of a new `job/input`, although the new `job` had mode 0700 and another owner.
- **Cause:** the node of a pruned directory was bound to whichever directory had its path. The kernel checks only the last directory.
- **Fix:** the node remembers the permissions of its replaced ancestors, and stays empty while a successor may grant less search permission. Creating it again below a parent with other permissions needs write permission there.
- **Failed attempt:** comparing only with the former permissions also refused successors that had inherited narrower ones (retest-mount/01). An ancestor that is as open as both its parent and the successor is accepted.
- **Cost:** one request for each replaced ancestor. The new owner's own shell also stays in the empty directory, until it changes to the path again.
- **Test:** `TestPrunedWorkingDirectoryObeysItsNewAncestors`.
