# Pending work that a crash or a race could lose

Each test fails on af914e5, or replaces one that showed the bug there. All but that of K28 use real processes.

| Case | Symptom | Fix | Test |
|---|---|---|---|
| history/05 | The check for late imports after a directory rename was in memory. After a crash, a deleted object stayed under the new name | A row on the directory's shard precedes the rename. The call deletes it after its check; otherwise that shard's leader runs it | `TestCheckAfterRenameSurvivesTheCrashOfItsGateway` |
| C20 | On MinIO a save overrode a delete, if the listing after the export failed or its gateway crashed | The listing precedes the outcome, so the intent is the stored check. The outcome carries the result, and one command applies both | `TestCheckForAnOverriddenDeleteSurvivesTheCrashOfItsGateway` |
| C19 | An export that ended while its entry was between two shards was released, so the old key went before the new one existed | The source shard stores the result until the rename has ended, and then delivers it | `TestExportThatEndsDuringARenameBetweenShardsKeepsTheOldKey` |
| outages/05 | A crash of both a host and its gateway lost the check that heals a lost event, for the 40 s that it waits | The gateway stores its new names twice a second, and a new leader checks them at once | `TestCheckOfALostEventSurvivesTheCrashOfItsHostAndItsGateway` |
| runbook/14 | Hosts saw files without their extended attributes at the end of `recover` | The root's shard serves no host until they are applied | `TestHostSeesNoFileWithoutItsExtendedAttributesDuringARecovery` |
| K28 | A message whose handler panics was stored, but nothing applied it again or reported it | Each new leader retries it by a command, and `status` reports it | `TestMessageThatPanicsAppliesOnceAfterTheUpgradeThatFixesIt` |
| K2 | A client deleted the base of an unexported edit by its id, and the unread bytes were lost | A save caches a base of up to 1 MiB, and waits up to 100 ms for that. The export then needs no GET | `TestEditKeepsTheUnreadBytesOfASmallDeletedBase` |

## history/05

The row is a command of its own, and not a part of the rename's. That costs a directory rename two more commits, beside its listing of the bucket, and leaves the
rename's states alone. A repeated check must not take an object that was written under the new prefix for a late one, so it selects only files that had the former key.
While the check fails, the file is visible and can be moved. It then becomes a conflict copy.

## outages/05

A check of each name at its first lookup, for 60 s after an election, was proposed. It would delay calls while the feed is current, and a first lookup after those 60 s would still be stale.
A stored name costs some 30 bytes, and its check two or three bucket requests. A gateway makes at most two such commits a second.

The last 0.5 s remain, and cannot be closed without a commit before each lookup's reply: the state that survives both crashes equals that without the lookup, so the cluster would have
to check every name within 60 s. The next lookup queues the check again.

## K28

A retry at each start had been rejected because replicas with and without the fix would diverge. The retry is now a command in the log, and a release that changes a handler's effect changes the
cluster version, whose followers take a snapshot. The message applies after later ones of its source. Refusing to acknowledge it would keep the order, but would stop every rename and lease
between two shards until a release. No message is known to panic, so the test registers one in an in-process cluster. The line in `status` has no test.

## K2

[The proof](deleted-base.md) stands for a larger base, a store that withholds it, and a crash before the export: the unchanged bytes are only in a version that its owner may destroy.
`TestKnownBugEditLosesTheBytesOfADeletedBase` shows that remainder. A policy that denies `s3:DeleteObjectVersion` to object clients removes the trigger.
