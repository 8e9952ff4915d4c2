# Strict and stale listings showed deleted keys

- **Found by** an independent tester (a model).
- **Symptom:** with `--consistency=strict`, or while the feed was stale, a listing had keys that were deleted up to 92 s earlier.
- **Cause:** the comparison with the bucket leaves no trace of a key that it does not find. The late event of that key's PUT then added an entry without a request.
- **Fix:** such a comparison first ends imports from events alone in its directory, for a minute. It waits for the one batch that can be committing.
- **Rejected:** to trust events for only 30 s. Each backlog would then cost a HEAD for each key, in all directories, just when the gateways are overloaded. It also leaves strict mode open.
- **Cost:** one HEAD for each new key of a directory that is listed in those modes.
- **Test:** `TestLateEventAddsNoDeletedKeyToAComparedDirectory`.

At first every new key of such a directory needed requests for a minute, also after `duplexfs sync`. Now only one that is older than the last comparison does, since no other can have been deleted before it.
