# One throttled prefix occupied all import workers

- **Found by** an independent tester (a model), as a regression of the [read limit](../decisions/bucket-read-limit.md).
- **Symptom:** the store refused every read below one prefix. After 30 s, creates beside it fell from 100 to 2 a second, and a PUT took 40 s to appear.
- **Cause:** the imports of that prefix waited for its 20 permits a second, each in a worker. No worker was left for other keys, so the feed went stale.
- **Fix:** while a scope accepts almost nothing, imports, exports and checks without a permit fail at once, and repeat after their usual delay. The tester's script then kept 125 to 133 creates a second.
- **Open:** the scope never narrows. Two such prefixes, or a slow moment of the whole store, widen it to their healthy siblings. Narrowing it to each interval's refused keys was not built, because a few popular keys would make it alternate.
- **Tests:** `TestImportDoesNotWaitForAPrefixThatAcceptsNoRead`.
