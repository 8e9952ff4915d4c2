# A backlog, a timeout or a new leader made imports costlier

Found by a review of the design (a model). A new key needs no request if it is imported from its event, and otherwise a
HEAD and a listing. Each case selected the second path just when the backlog was largest.

| Case | Why | Fix |
|---|---|---|
| The event is older than the term | The former leader can have skipped a later delete of the key, in an unused directory | The shard stores the time of its last skipped delete, before that event is acknowledged |
| The event is older than 5 minutes | The tombstone of a later delete can be gone | The same row is raised before tombstones are reclaimed, which pauses while the feed is stale |
| One timeout of 2 s covered up to 128 sequential calls | A failure passed all keys to the scheduler | Each call has its own timeout, 4 commands run at once, and a timeout returns the event to the queue |
| The queue delivered one event twice within a batch | It counted as two versions | Deliveries of one version share the import |

A time for each directory would be exact, but needs a new field in every directory and a rule for implicit ones. It was not
built. So on a shard that keeps skipping deletes, the events from before a failover still need requests.

**Cost.** One command for each term, and one every 2 s while a shard skips deletes. The row needs cluster version 5. Its first
table number was already in use, which `TestEveryTableIsClassified` now prevents.

**Tests.** `TestEventThatWaitsThroughAnElectionOrAnOutageNeedsNoRequest`, `deferred_events_test.go`, and
`TestLateEventOfANoncurrentVersionCreatesNoEntry` with and without the row.
