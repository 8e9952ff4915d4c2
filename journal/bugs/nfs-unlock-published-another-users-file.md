# The unlock of a reader published half of another user's new file

- **Found by** an independent tester (a model).
- **Symptom:** `flock -s scan cat scan` made a revision and an object of what the creator had written so far.
- **Cause:** every open shares the view of a never-saved file, and the core saves a handle with each release.
- **Fix:** an unlock publishes nothing if the draft is another user's, or if it ends a shared lock of an open that is not read-write.
- **Test:** `TestUnlockOfAnotherUserDoesNotPublishANewFile`.
