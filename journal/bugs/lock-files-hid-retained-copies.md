# The retained copies of a lock file hid all others

- **Found by** an independent tester (a model).
- **Symptom:** each use of a dotlock left a retained copy. They filled `conflicts list` and its limit of 1,000.
- **Cause:** one process writes the lock file and another removes it unread, which the rule for unexported saves covers.
- **Fix:** the list of a directory has the 3 newest retained copies of each file from each page of 256 keys, and says that more exist. The list of a file, `--json`, a filter and `resolve-all` still have all.
- **Rejected:** to count a save of the same user and session as read. That is a guess, and a script that removes another job's output sends the same requests. So the copies remain, at $5.40 per million.
- **Remaining:** the tester's script expects no copy at all, and so still fails. The rule for unexported saves prescribes them.
- **Test:** `TestCopiesOfALockFileDoNotHideOtherRetainedCopies`.
