# A wider root was stored although a move out of it had just begun

- **Found by** the second review of the checks: a test had been made to wait for the move's marker before its `chmod`.
- **Cause,** from reading: the check read the walks and the marks of all shards at once. A move is only a message between shards before it has either, so its old keys could become more open to a new cluster.
- **Fix:** if the check finds nothing, it delivers all messages, reads the walks again, delivers again and reads the marks. The test no longer waits.
- **Not verified:** the restored test passed 12 of 12 runs without the fix, so nothing has been seen to fail.
- **Cost:** two queries for each pair of shards, once for a `chmod` or `chown` that widens the root or a large unread directory. With hundreds of shards that call can take seconds longer. It was not measured.
- **Test:** `TestWiderRootWaitsForTheMovesOutOfIt`.

The other order that the review lists stays forced. An upload within 2 s of a `chmod` has no known order, and
`TestKnownBugUnreadObjectOfTheSecondOfAChmodInheritsTheNewMode` runs it.
