# One throttled prefix occupied all import workers

- **Found by** an independent tester (a model), as a regression of the [read limit](../decisions/bucket-read-limit.md).
- **Symptom:** the store refused every read below one prefix. After 30 s, creates beside it fell from 100 to 2 a second, and a PUT took 40 s to appear.
- **Cause:** the imports of that prefix waited for its 20 permits a second, each in a worker. No worker was left for other keys, so the feed went stale.
- **Fix:** while a scope accepts almost nothing, imports, exports and checks without a permit fail at once, and repeat after their usual delay. The tester's script then kept 125 to 133 creates a second.
- **Second fix:** the scope never narrows, so two such prefixes, or a slow moment of the whole store, widened it to their healthy siblings. A key or prefix whose reads have all been refused for 1 s now has another limiter.
  A prefix needs 8 refused children for that, so the parent of two is none. One accepted read ends it. In the simulation a sibling's 20 readers get 1,333 reads a second, which is their full rate, instead of 0.2.
- **Failed attempt:** choosing the limiter only before the wait. The 2,000 reads of the first second then stayed in the general queue for 100 s, and the sibling still got 0.2. Waiters now choose again each second.
- **Rejected:** narrowing the scope to each interval's refused keys. A few popular keys would make it alternate.
- **Remaining:** the siblings are slow for the first seconds. A prefix that accepts some reads, such as its HEADs, stays with the general limiter.
- **Tests:** `TestImportDoesNotWaitForAPrefixThatAcceptsNoRead`, `TestPrefixesThatAcceptNoReadDoNotLimitTheirSiblings`.
