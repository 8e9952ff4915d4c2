# `rename` succeeded although its caller's writes were lost, and destroyed the target

- **Found by** an independent tester (a model).
- **Symptom:** a program wrote `claim.tmp`, renamed it to `claim` and closed it. With full disks `claim` vanished from both sides. After a fence it had half of the new content. Only `close` failed.
- **Cause:** `saveBeforeRename` selected the handles with `hasChanges`, which is false for a failed one. The last close then abandoned the never-saved file under its new name.
- **Fix:** one predicate, `hasLostChanges`, which now also covers a bare truncation, a create and delayed stores. A rename or link fails if such a handle belongs to the caller or an ancestor, or if the file was never saved.
- **Rejected:** failing for every caller. Log rotation could then not move the file of a logger that has failed.
- **Cost:** a program must close a failed handle before it moves that file aside.
- **Test:** `TestLostChanges/rename_and_link_fail`.
