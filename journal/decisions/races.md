# Ordering file writes against object writes

## Problem

An independent check dropped acknowledged writes with default settings. Each survived only as a noncurrent version.

- A file counted as temporary only if it was never renamed and under 5 minutes old, and only the inode at the target knew of a PUT.
  A backup rename, a second rename or an edit of the target erased the evidence. Across shards, wall clocks decided after a leader change.
- A process that read a file, closed it and rewrote it replaced a PUT that it had never seen.
- A PUT whose body was in transit during a whole save and export replaced that save.
- The gateway assumed that a write cannot land more than 25 s late. Only the simulated store had that bound.

## Rule

Content carries the stamp at which its writer began. A name remembers its last object write: in its entry, or for at least a day in
a table of vacant names. A flag in the directory spares other directories that table's reads. What cannot be ordered is kept.

## Ordering two shards

| Option | Result |
|---|---|
| Lamport clock | Rejected. A smaller value does not prove an earlier event, and shards rarely exchange messages. |
| Vector clock in each new file | Rejected. It adds a number per shard to every entry, and still needs gossip. |
| Ask every shard at each create | Rejected. It adds a round trip to a common path. |
| Rounds, which each shard confirms before the next begins | Built. They survive any leader change and stop when imports stop, but separate only events about 12 s apart. |
| Compare the two ages on boot clocks, at the rename | Built first, for closer events. Its 10% allowance for clock rates grows with the file's age: the checker found needless copies in 2 of 5 seeds. It remains as the fallback. |
| Bound the other leader's clock from the Raft frames around the creation | Built. Its error is about one frame's latency. Three runs of the race workloads without faults (5,351 writes) then had no needless copy. |
| The host states that it had seen the import before it created the file | Built. It is exact and survives leader changes, but only covers one host's knowledge. |

The checker found needless copies in 3 of about 190 seeds, each a few seconds after a restart, when leadership returns to the
restarted gateway. The former leader still has the clock of the stamp, so a rename that finds a newer term now asks the shard's replicas for it.

An imported file that is rewritten has no create. Stamping its first save dropped a PUT between the open and that save, and its import would make
a copy of every later edit. The save carries the host's lower bound of the leader's clock at the open, which needs no request.

A removed directory leaves its vacant names to the next one with its prefix. A renamed one takes its names along, its own rename
judges none of its files, and a vacant name expires. Nine programs lost a PUT in those ways.

| Option | Result |
|---|---|
| The walk records each moved key | Rejected. The export of the new file does not wait for the old directory's walk. |
| The export lists the key's versions | Rejected. It costs a request per moved file, and only wall clocks order a version against a stamp. |
| The key's record keeps the stamp of its last import, and a file's first export to the key compares the two | Built. Only a race costs a request, one HEAD. |

When a tombstone is reclaimed, its stamp and version move to another table, since an older file can still arrive. That table has a row for each
distinct key that an object client wrote and a file program removed or moved, and at first it had no expiry.

| Option | Result |
|---|---|
| Delete a row once its version has expired | Not built. It is exact, but costs requests per row, and frees nothing without a lifecycle rule. |
| Keep only the newest expired stamp, and list the key's versions for older files | Not built. A delete marker does not name its author, so objects that a client deleted would return as copies. |
| **Delete a row after 30 days of generations** | It narrows the rule: a PUT that a program removed a month ago does not return when an even older file takes its name. |

The table of vacant names remains:
it makes the copy within the rename, and serves the stale reader.

Only a rename over a recent import on another shard, or over a newly discovered object, reads clocks. Other renames have no new step.

An object that a first lookup discovers has no import time of interest. Its stamp is backdated by its age: the lesser of the ages on
the store's clock and on the gateway's. Treating every discovery as old would drop a PUT into an unused directory.

## The stale reader

The mount remembers, per process, which import each name had when it was opened for reading. A shared cache was rejected, because one
`grep -r` would evict an editor's record. Each process has 65,536 exact names, and older ones move to a Bloom filter that errs toward a copy.
The page cache hides reads, so an open counts as one. That lost a PUT when a stale editor only opened the file. An open that would
replace an older record now drops the cached pages, and its first read counts instead.

## The window after a save

S3 does not report when a PUT began. The import time would hide races whenever the feed is late, and the current version need not be
the one that raced. So the first import after an exported save lists the key's versions once, and compares the export with its
successor on the store's clock. The measured export delay is added, and the 1 s resolution subtracted.

Conflict copies for 100 new documents of 11 KB, each overwritten by a service once it sees the export. None is a real race. The
earlier release made none in any row. Single runs.

| The service's PUT | Copies |
|---|---|
| At once, with other bytes | 100 |
| At once, with equal bytes | 0 |
| At once, with other bytes and the object's user metadata | 0 |
| After 2 s | 90 |
| After 2.5 s | 42 |
| After 3 s or 4 s | 0 |

What Amazon S3 offers to rule a race out:

| Evidence | Use |
|---|---|
| An equal ETag, or the export's id in the user metadata | Used. |
| A multipart upload ranks by its start, so one above the export began after it | Used, if the probe finds that the store ranks so. These objects had the longest windows: 102 s for 100 MiB. It assumes that only such an upload has an ETag with a part count. |
| `LastModified`, in whole seconds | Used for the window. For a single PUT it is not known to be the start. |
| Event times, in milliseconds | They would remove the copies after 2 s, but need the export's own event to be stored. Not built. |
| The event's `sequencer` | It orders commits, as the version listing does. |
| The client's `If-Match`, or its earlier GET | Neither appears in a version or an event. |

So a single PUT at once, with other bytes and without the metadata, looks exactly like a slow one that began before the save, and must leave a copy.
A service avoids those copies by passing on the user metadata that it read.

`bench claims --sparse --load 0.02 --duration 30s --documents 30000 --store-profile s3`, with about 2,000 saves, made 1 conflict copy
before and 1 after the change. Its schedule has 1 deliberate race, so none was needless. That workload never PUTs a document soon
after its save, so it shows only that the rules cost nothing elsewhere: 1.675 and 1.661 HEADs and lists per PUT. The benchmark counts a copy of
any other write as a violation, and two later runs of that command with 40 mounts had none.

## Late writes

A longer wait only moves the bound. Recognizing exports by their metadata alone would mistake a restore from a backup for a late write,
and overwrite it. So the record lists its abandoned writes. A late version is never imported: it becomes the condition of the next
export. A late delete cannot be told from a client's, so it leaves a conflict copy; restoring the name would make those bytes impossible to delete.

The ordinary 10,000 random schedules passed with this mechanism removed, so a variant now makes 40% of all writes late. It fails at
seed 19 without the mechanism. It also found needless copies in the first version:

| Seed | Cause |
|---|---|
| 1,616 | Any delete counted as possibly late once a key had abandoned writes of both kinds. |
| 10,789, 30,101 | The scan took the version below a late write for shadowed, once the record had forgotten it. |
| 59,978 | The same, for the version that an abandoned delete had meant to remove. |

No client of S3 can keep a late write from becoming current when its condition holds again. The oracle therefore checks that it is
repaired, and no longer that object readers never see it.

### Why a late PUT cannot be revoked

S3 checks a request's signature and expiry when it starts. After that, the only documented obstacle to a PutObject is its own condition on the key's
current ETag or absence. There is no condition on a version id, and no call names a request in flight. Suppose that a PUT with
`If-None-Match: *` times out, its repetition succeeds, and an object client reads a later save. That client then deletes the key, which the gateway can
neither delay nor refuse. The key is now in the state in which the first PUT had to succeed, so it can. A client's PUT of the earlier bytes does the same for `If-Match`.

| Option | Why not |
|---|---|
| Export nothing more until the outcome is known | A request that never arrived has no outcome, so the key would never converge. |
| Make each later ETag unique | It covers only the gateway's own writes, and not absence. |
| Copy from a staging version, and delete that to revoke | Three requests per export, and a copy that has started can have read its source. |
| Export everything as a multipart upload, and abort it to revoke | [Tried](revocable-exports.md). The only request with a revocable id. It triples the writes, from about $1,300 to $3,900 a day at 1x, and ETags stop being MD5 digests. Large files work so already. Deletes remain. |

What the gateway can revoke is its own send buffer, so its connections now close with a reset.
Amazon documents a 409 for a conditional write during which a conflicting operation occurs. If that holds for every intervening write, the case cannot arise there.
We could not test it, so the simulated store assumes that it does not.

## Also found

- With locks in the simulation, the first exhaustive run had two holders: an API delete of a prefix's last key pruned the directory
  together with the locked, hidden entry. A lock now keeps its directory.
- An upload that outlasted the tombstone of an unlink was lost. Each generation now lists the uploads in progress and renews their
  tombstones. Comparing the event's time with the marker's was rejected, because the event can be lost.

## Open: a step of the store's clock

Seed 42006 lost a save to a PUT that had begun before it. A store node's clock jumped ahead by 6 s between the export and the PUT, so their times put
the PUT outside the window. The leader's boot clock would have overruled that, but the event was lost, and the import came after the window.

| Option, none built | Cost |
|---|---|
| Keep the save whenever only the store's clock rules the race out | A conflict copy for each later overwrite of any saved file, however much later. |
| Watch the `Date` headers for steps, and widen the window around one | It misses a step on a store node that the gateway does not talk to. |
| HEAD each export once after the window, and trust the store's times only for PUTs after that | About 3,400 requests/s at 1x, or $118 a day, and one more transition per save. The window of a large PUT is longer than any fixed delay. |
