# Independent check of takeovers and eviction

A tester who wrote none of the product checked the changes since `0f0fdea1`, with workloads and checkers that share no rule with `duplexfs verify`.
They use only `devcluster`, the NFS test client and the guest. They are not in the repository. All runs were on real processes, on 3 to 6 cores of a busy machine, so no time here is a benchmark.

## Promises and method

| Promise | Workload | Rule |
|---|---|---|
| P2, P4, and permissions, with pages and read-ahead | Six scanners on three hosts list, `stat`, read, read as another user, and get attributes of 1,082 files. Each name has one writer at a time: a mount or the API | An answer matches a state between the last one that was acknowledged or seen before the call, and the last one begun. An unchanged file keeps its inode number and times |
| The same for directories | Walks of a tree as another user, while hosts `chmod` and move its directories | The same |
| P1, P2, P5 across takeovers | Plain, locked, mapped, appending, unlinked and imported handles stay open | Own reads, reads of other hosts, snapshots and the object equal a model. No second host gets the lock |
| A takeover that is interrupted | SIGKILL, SIGTERM or SIGSTOP (up to 13 s) of either process during the transfer, and three successors at once | At most one process serves. A locked counter never repeats a value |
| Eviction changes no answer | 60 trees get a change every few seconds, with `--state-limit=1KiB` | Results, attributes and listings equal those of a local tree, and inode numbers stay. The bucket ends equal |
| Directory rename, P3, P6 | Three renames of 1,500 to 4,000 files, under PUTs to both prefixes and saves | Each acknowledged body is kept, at the prescribed key where there is one. Both sides end equal |
| First lookups and listings | Unimported directories of up to 2,100 keys with aliases and escaped names, under PUTs, deletes, `rm -r` and renames | Each unchanged name is listed once. Both sides equal a model |
| Lost events heal in 60 s | A PUT, a change of metadata, a delete and a new key, in evicted and in large directories | The time until a scan or a read shows it |
| Postponed attributes | 574 random sequences on a new file, from two hosts | Equal to a local file system |
| Rolling upgrade; 3 of 7 gateways down or wiped; a flood of saves and PUTs | The workloads above | The same rules |
| NFS name changes run once | Two Linux hosts use `mkdir`, `O_EXCL`, `symlink` and `rename` as mutexes, while replies are dropped and hosts change gateways | No error, exact counters, no mutex left |
| Share reservations | Three gateways race for an open. The file then gets a PUT, a save, a rename, a link or a takeover | At most one winner, which keeps its reservation |
| P1 to P7 | An earlier tester's history checker, with takeovers and eviction added | Its own |

As a control, one run skipped a tenth of the scan's changes, and each of its six kinds of observation reported that. The other new checkers had no such control.

## Counts

The commits were `82b3ff3e`, `975b3a89`, `b91bacea`, `2e9e6f7a`, `9748f85e`, `048608a8` and `af5d7f09`. Five runs of the models and one history were on `048608a8`, and three and one on `af5d7f09`.

| Runs | Operations | Faults |
|---|---|---|
| 33 of the models, besides the control and the run of find 1 | 1.41 million lookups and reads, 8,529 listings, 19,796 changes, 58,384 steps of handles, 42,786 of trees, 5,799 writes during moves, 69,550 of floods. Pages gave over 621,000 answers | 232 of gateways, hosts, bucket and feed; 317 takeovers; 89 changes of release |
| 9 histories | 122,607 | 109, with 84 takeovers |
| 2 with signals | 2,094 locked increments, 13,874 steps of handles | 53 disturbed takeovers |
| 3 of NFS names; 2 of reservations | 1,744 critical sections; 126 races | 90 changes of gateway; 13 takeovers and 3 kills |

## Finds

| | Find | Cause | State |
|---|---|---|---|
| 1 | With eviction, a rolling upgrade made replicas diverge: files vanished, reads went back in time, and gateways deleted live pages. Either feature alone was clean | `EvictRows` compared a digest of row bytes, which two builds encode differently | Fixed in `2e9e6f7a`. The small case and two upgrades under load then held |
| 2 | A lock holder got `EIO` and lost its unsaved writes without any fault, after it used a name that another host was changing | The mount's own refusals had no status code, so they counted as timeouts | Fixed in `c2332f1f`. Its reproduction then held |
| 3 | A lost event of a file that a host kept reading healed after 106 s, in a partly listed directory of 100,000 entries with 0.3 s per listing | The check of the listing replaced that of the file, and first imported the rest | `bafae07e` still gave 105 s. With `2519904a` it is 44 s |
| 4 | One `fsync` of an open descriptor returned `EINVAL` | By reading: another handle of the file was closed during its save | Changed in `c2332f1f`. Two attempts did not reproduce it, so that is unconfirmed here |
| 5 | The text of `status` always said `State: unknown` | It counted the system shard | Fixed in `975b3a89` |
| 6 | `verify build-next` added no field to records of 15 or more, such as `Entry` | It knew only the short header | Changed in `c8f7c0d7`. The retest of find 1 used the tester's own such build |

Open, and without a loss of saved bytes:

- In 9 of 126 races, all three conflicting NFS opens got `NFS4ERR_SHARE_DENIED`.
- Once, a lock holder's rename over a document succeeded and became a conflict copy. The only PUT was 7 s older, four saves had replaced it, and leaders had been killed since.
  That fits the margin in `docs/limits.md`, but the record lacks the temporary file's directory, so it is not proven to be that case.
- A SIGTERM to the successor around the commit of a takeover ended the mount, as it does for any serving process.

Reports that were no bug: `ENOENT` while a restart had uncovered a mount point; `EXDEV` for a file with hard links; an append seen first on its own host; `EIO` for an edit that lost;
appends to a rotated log that were in the key's versions; a copy of durable writes after a mount was killed.

## Not tested

Takeovers with `--shared-opens`, by another user than root, or through systemd. NFS locks and unpublished writes across a takeover, and NFS during an upgrade. Restricted and squashed hosts.
`recover` with evicted or lost pages. The default state limit, and an eviction long after an upgrade on the fixed build. Moves of more than 4,000 files, and the order of markers that `af5d7f09` adds.
Whether overload control keeps its shares, or was active in the floods. Faults of store nodes, real S3, and more than one machine.
