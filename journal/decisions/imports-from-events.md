# Imports from events

## Problem

Each PUT cost a HEAD and a version listing: 345 to 418 µs of gateway CPU, and at 1x about $6,100 a day. The listing is there because a version that was
overwritten before its import can be private, and neither a HEAD nor an event names the version below.

## Decision

Beyond `--eager-import-rate`, a shard collects events for 0.4 s. A key without a record gets an *unverified* entry from its event, in one command for 64 keys.
Every other key gets one ordinary import for all its events in the batch.

The rule for an unverified entry: a listing shows its name, a directory rename moves it and a delete removes it. Everything else verifies it first: a lookup,
a mutation of the name, an import over it, its export, and a change of a directory that would expose it. So the rules for races, copies and permissions meet only
entries that they met before. The entry takes its race stamp and its inherited permissions at the event, as an eager import does.

**It needs no order of events.** A second event of the key finds a record and asks the bucket. Only an earlier event of a later delete matters. That has left a tombstone,
or was skipped because its directory was not in use, which `SkippedDeletes` remembers for the term.

## Options

Rates are computed for 1x from the workload's distributions: 10,500 new keys and 4,500 overwrites per second.

| Option | Result |
|---|---|
| Overwrites by `sequencer`, verified on use, or at once if a host used the key within 10 minutes | 1,845 verifications/s, and 0.23% of the lookups wait. With 1 minute of history, as after each start, 1,717/s and 1.05% wait, which misses the p99 of `stat` |
| **One import per overwritten key and batch** | 2,081/s at 0.4 s (2,321 at 0.2 s, 2,007 at 0.5 s), and no lookup waits. Hosts read most overwritten keys, so laziness would save 236 imports/s, or $110 a day. It would need an unverified state for files with handles, locks and race windows, and an order that S3 documents in two ways and other stores lack |
| Only a durable hint, with the import at first use | Not built. A directory rename would have to import all its hints first, and the late stamp would make a later rename over the file a conflict |
| `--trust-events` as it was | It sent the HEAD at the first `readdir`, took the inherited permissions at that time, and left tombstones in unused directories, which made the scan import those. Replaced |
| No key record for an unverified file | Not built. Rows are 35% of the profile of new keys, so it would save about 12%. The state machine cannot find an entry from its key, the scan would take each such key for a difference, and a directory rename would have to create the records before any late event of an old key |
| Rows without their trailing zero fields | Not built, and not measured. The profile is by row (sorting, searching, merging) more than by byte |
| A parser for the usual HTTP response head | 2.9 µs against 3.6 to 4.3 for `net/http`, in a request of about 57 µs. Discarded |
| A hand-written decoder of SQS messages | Not built. Decoding is 5% of an import |

The first 20 events per second stay eager, because that costs under $10 a day and gateway, and spares a small installation any wait.

## Measurement

`bench claims --in-process-hosts 20 --sparse --documents 100000 --action-rates ...`, 3 gateways and 3 store nodes on 5 cores of a machine with a load average of 40 to 120.
The eager variant is the same build with `--eager-import-rate=1000000`. Three alternating runs of 15 s at 2,800 new keys and 1,200 overwrites per second:

| | Eager | Default |
|---|---|---|
| Gateway CPU per PUT, µs | 304 to 319 | 215 to 240 |
| Store CPU per PUT, µs | 468 to 478 | 398 to 427 |
| HEADs and listings per PUT | 1.89 to 1.90 | 0.49 |
| Dollars a day at that rate | 1,697 to 1,714 | 372 to 378 |
| Time until a host sees a PUT, p99, ms | 199 to 222 | 590 to 610 |

The gateways use 0.43 cores at 100 PUT/s in this setup, so the figure falls with the rate: one run at 8,000 PUT/s took 167 µs, which is 115 µs for each further PUT.
There, overwrites were 19% of the profile, Pebble 13%, applying 14%, the queue 12%, Raft and its log 11%, and the selection of new keys 5%.

| Further change | Gain |
|---|---|
| The search for skipped permissions reuses the HEAD of the current version | About 0.25 HEADs per import of an overwrite |
| A version that no event has named is confirmed by the import's own listing | Up to 490 tagging requests/s at 4,500 overwrites/s with late events |
| The first page of a history follows from the number of events, and the signer keeps its HMACs | Not measured alone |
| Verification of the next 256 entries after two lookups in sequence | `bench intake --rate 500` with the `s3` profile claims 161 files/s, against 148 with eager imports (one run each). Rename p99 rises from 33 to 83 ms |

## Checks

- The explorer imports events beside the workers of their keys, with late, duplicated, reordered and lost events and leader changes. 145,000 seeds of each of its two new suites found nothing further.
- `verify --gateway-arg=--eager-import-rate=0`: 7 runs, 144,148 operations and 81 faults, without a violation. In one further run, 100 of its 1,052 imports were from events alone.

## The bill

The whole workload at 0.1x, with 1 million documents and 100 hosts that bypass FUSE, in seconds 45 to 180 of one run. The figures for 1x are computed from it: requests for popular keys
follow the distributions, those of timers stay, and the rest grow tenfold.

| Requests | Per second at 0.1x | Dollars a day | Per second at 1x | Dollars a day |
|---|---|---|---|---|
| PUT and COPY | 351 | 152 | 3,130 | 1,350 |
| Listings | 472 | 204 | 2,480, of which 2,081 are for overwrites | 1,070 |
| HEAD | 1,766 | 61 | 14,000 | 485 |
| GET | 254 | 9 | 2,200 | 75 |
| SQS | 454 | 16 | 3,780 | 130 |
| Total | | 442 | | about 3,100 |

That **misses** the target of $3,000, within the error of the method. What is left, each computed:

| Change | Dollars a day | Price |
|---|---|---|
| No search for skipped versions | 980 | A private version that is overwritten before its import no longer restricts the file |
| Batches of 0.5 s | 32 | 0.1 s more lag |
| An import replaces the check of its name, as an export does | 12 | |

## Found on the way

- The explorer's new check of permissions failed at once on the old path. A private PUT to the new key of a moving file whose metadata no gateway had read, followed by a plain PUT,
  took its mode only from the former key. It now gets the intersection.
- The periodic permission check would have verified every unused key, which restores the whole bill. It lists a directory once, and verifies only the keys that have replaced a version.
- An overwrite of an unverified key must verify it. Otherwise 4,096 unused overwrites would give it mode 0.
- Of five guards that were removed one at a time, the random schedules noticed only the search for predecessors. The tombstone and `SkippedDeletes` cover for each other,
  and the other cases need a rare order. Directed tests now fail without `SkippedDeletes`, the exclusion of multipart uploads, or the verification before an import.
