# Four suspicions about retained copies and restricted hosts

The developers had noted them in [retained copies](../decisions/retained-copies.md), [former owner](former-owner.md) and
[grant outside a prefix](grant-outside-prefix.md).

| Suspicion | Result |
|---|---|
| The former owner of a new, unsaved file changes it after another host's `chown` | It no longer shows: `fchmod` and `fchown` fail with `EPERM`. Test: `TestFormerOwnerCannotChangeItsUnsavedNewFile` |
| A `chmod` that opens a directory before the export of a retained copy leaves group and other bits on it | It shows, in `TestKnownBugChmodBeforeTheExportOfARetainedCopyLeavesItsBits`. Those bits give no user access: the history admits only root and the recorded owner, and the shipped policies deny the prefix to object clients. A fix must order the copy and each ancestor's `chmod` across shards. It was not built |
| A lock passes directly between two hosts of one prefix up to 1 s after its file has left | Not tested. The handover is decided at the holder's save, and has only content that both could read then |
| A truncation that the end of a lease publishes puts its retained copy under the former prefix of a directory whose move has not arrived | Open, from reading, and without a test. The state machine cannot ask for the current prefix there. Correcting the key at the export was rejected earlier |

Without a quorum, `status` also said for minutes that a gateway "waits 10s for proof" that no copy serves the prefix. Only a
quorum can remove a challenge, so the message now says that, and asks for the gateways that are down. No test covers that text.
