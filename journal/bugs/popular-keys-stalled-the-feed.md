# Popular keys stalled the feed

Found by `bench claims --load 1 --document-sets 16 --duration 10m` on 10 gateways, 22 store nodes and 400 mounts, with the `s3` profile.

**Symptom.** The logs repeated "the work is still in progress" for the same few keys from the first seconds on. After 3 minutes the feed was stale, and opens of those keys
failed with `EIO`. Six minutes after the load had ended, the feed was still over 600 s behind, with at most 76 keys in progress on a gateway.

The 12 most logged keys were all among the most overwritten documents, most of them at 41 PUT/s. The store took 87 ms for a HEAD on average, and over 200 ms once the feed was stale.

## Causes

**The main one: a timeout forgot its work.** An event waited 2 s for an import that began after it, and a record knows only its last versions. Once the imports of a key took
longer, none of its events was ever acknowledged. They returned every 10 s, and their age made the feed stale. A lookup had the same wait, and repeated it until its host gave up.
[separate-machines.md](../decisions/separate-machines.md) had blamed the length of the audit. Making that shorter only moved the limit.

| Cause | Change |
|---|---|
| An event that returns waits for another import | The leader remembers the versions that an import was asked for, and those that it skipped. Their events need no work. |
| A lookup that times out starts again | It waits for its import for up to a minute |
| An import read the skipped versions in rounds of 1, 4, 16, 64, 64, ..., each as slow as its slowest HEAD | One round of up to 1,024, with 128 at a time |
| A failed attempt read them all again | The key keeps what it has read |
| Each audit listed the history down to its oldest event, and compared each version with each event | A long listing is remembered, and the events are a set |
| One slow key held the reply for its whole batch for 2 s | If its worker has already run that long, the event is queued and fails at once |
| With a stale feed each used name was checked every 5 s, with 2 or 3 requests | Beyond 50 repeated checks a second, one lasts 25 s |
| Each gateway sent all requests to the first address of the store. Those 10 store nodes had all the stalls of over 5 s. | A connection takes a random address |
| With PUTs of 667 ms, 512 workers did not keep up with one gateway's saves | 1,024 workers |

An import still needs one HEAD for each version that it skips, because any of them can be private. Each is now read once.

**Why a skipped version needs no event.** An event can arrive at any time after its write, so the import may act as if it just had. Only the audit is left, which needs nothing if the version
above is an object write. On a store that can reorder writes, only announced versions are remembered. The scan's audits ignore this memory. The explorer drops every event that the engine reports as handled.

## Measurement

One run each, both at the same time on 8 shared cores, with 3 gateways and the `s3` profile changed to 250 ms. The changes were not measured alone.

`bench claims --in-process-hosts 20 --sparse --documents 3000 --action-rates put_overwrite=400,put_new=100,read=100,stat=300 --duration 75s`:

| | Before | After |
|---|---|---|
| Events received, and acknowledged | 59,313, 23,678 | 29,968, 29,447 |
| Queued events, early and late | 12,073, 24,775 | 2,391, 2,663 |
| `stat` p99, ms | 12,190 | 6 |
| Time until a host sees a PUT, p99, ms | 16,581 | 3,211 |

`bench bad-feed --outage 90s --max-delay 2s --hosts 16 --duration 180s`, with 500 PUT/s and 310 file actions/s on those documents:

| | Before | After |
|---|---|---|
| Queued events at the peak, and late in the run | 50,620, 38,660 | 49,055, 2,532 |
| Failed operations | 5,210 | 0 |
| Slowest action, s | 96 | 5.9 |

On separate machines the first command then held 59,969 file operations/s for 600 s, through a gateway's power loss and a partition, with no violation. The worst sampled import lag was 14 s, and 689 edits
did not start in time. That is one run, at `972ee6a1`, which also had an empty store. No store node stalled during its first 5 minutes.

## The lock holder waited for the bucket

In that run edits still queued. Each set's most popular document needs a lock cycle of under 71 ms.

The memory cache admits an entry by its past reads. Once it was full, it dropped each new export within about 0.1 s (computed), before the file referred to it. So after each export the next holder
downloaded the document under its lock. No test had a full cache. An eighth of the cache now keeps the newest versions that have replaced another.

`bench hot-spot --kind lock --hosts 40 --round-trip 20ms --uniform-keys --action-rates stat=50,read=400,list=5`, with 90 ms per request, one run each:

| | Cycles/s | Downloads for a save |
|---|---|---|
| A cache of 256 MiB, which is not full | 18.5 | 0 |
| 4 MiB | 15.0, 16.2 | 70, 64 |
| 4 MiB, with the change | 19.5 | 0 |

The rest is the commit. Two of the ten gateways lost 23 and 32% of their CPU to the hypervisor and led no shard. On the others a save took 24 to 54 ms on average.

Those two also explain the peaks of `stat` p99, of 3 to 6 s, without a fault. Such a gateway answers in time while it leads nothing, so it gets its shards back, and is slow again 4 to 29 s later. Each peak
began within seconds of one of those recoveries or relapses. The delay before the next attempt grows fourfold, so they became rarer. Giving it one shard first was not tried.

## Wrong guesses

- That the store's requests get slower with a key's history. Its code seeks to the key, and only the gateways' endpoints stalled. It is unchanged, and the stalls were not traced.
- That the overwritten documents are never audited, since the workload does not edit them. The previous run on that bucket had a neighbouring seed, which edits exactly those.

## Not covered

- An event without a version id, such as that of a permanent delete or of an unversioned object, is not remembered. It is acknowledged only if its key's import ends within 2 s.
- A writer's check that outlasts 250 ms is repeated by the open, with a listing. So a slow store gets more requests.
- The first lookup of each name under a stale feed has no rate limit.

**Tests.** `test/sync/popular_keys_test.go`, whose three tests fail before the fix; `engine/backlog_test.go`; `TestEventBehindASlowWorkerFailsAtOnceAndIsImported`; `TestExportedEditStaysInAFullCache`.
