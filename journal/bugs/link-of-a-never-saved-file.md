# A link to a never-saved file fails, or publishes its first half

- **Case:** ledger/05, open. **Found by** the independent test of locks and links.
- **Symptom:** while a program writes a new file, `ln` on another host fails with `ENOTSUP`. On the writer's host it saves the bytes so far, and object clients see them until the writer's close. Nothing is lost.
- **Cause:** the gateway links only saved files, because a never-saved entry belongs to the lease of its creator and has one name. The mount therefore saves every handle of the file first.
- **No fix was tried.** To save only the caller's handles, as a rename does, would make `cp -al` fail on that host too. A complete fix needs never-saved entries with several names, also at the expiry of a lease.
- **Test:** `TestKnownBugLinkOfANeverSavedFileFailsOrPublishesItsHalf`.
