# A timeout or an unknown caller gave the size or content from before a lock

- **Found by** an independent tester (a model) for `fstat`. A search for dropped errors found the others.
- **Symptom:** under a lock file, `fstat` returned the size before another host's record, and the next write overwrote that record. Either the gateways had paused, or the mount could not trace a caller that had just used `stat`.
- **Cause:** `fstat` names no handle, so it dropped each error to spare fenced handles. After a lookup, an unknown call counted as a `stat` by name, which advances nothing.
- **Fix:** `fstat` fails if its outcome is unknown, or if a due advance has failed other than by fencing. An unknown call under a new lock counts as a use: the lookup has just shown that the handle is current, so a `stat` loses nothing by that.
- **The same mistake elsewhere:** an open, a lookup and a writer's use went on after a timeout of the host's own pending save or appends. A POSIX lock counted a handle as advanced after a refusal. A `stat` of a bind-mounted file fell back to the older revision. A write-back whose comparison failed dropped stores of zeros.
- **Cost:** during an outage these calls fail instead of answering late.
- **Tests:** `TestFstatUnderALockFileFailsAfterATimeout`, `TestFstatUnderALockFileAfterAStatOfAnUntraceableCaller`, `TestOpenFailsWhileAnEarlierSaveOfItsHostHasNoOutcome`. The last three cases have none.
