# Validating each open and stat, against read leases on files

## Problem

82% of the workload's actions are a `stat` or a whole-file read, and each asks the shard's leader. A read lease would let a host
answer from its cache until the lease ends or the leader recalls it.

## What was built

Commit `888cda7` has a prototype, switched on by `DUPLEXFS_FILE_LEASE=1s`. Every lookup grants a lease. A change is applied first and
recalled afterwards; its reply, and lookups of that name, wait until every holder has answered or its lease has ended.

Three clusters (3 gateways, 1 store node, 16 mounts, data on tmpfs) ran side by side on a heavily loaded 32-core machine, three rounds each.

- *Claims*: `bench claims --load 0.04 --documents 100000`, which gives each host the 150 operations/s that it has at 1x.
- *Hot file*: one process calls `stat` in a loop. Then 15 hosts each call it 100 times/s while another saves the file.
- *Paused holder*: one of those 15 mounts gets SIGSTOP, and the file is saved.

| | Validate | 1 s lease | 10 s lease |
|---|---|---|---|
| Claims: calls from mounts per second | 2,891-3,103 | 2,714-3,060 | 2,618-2,738 |
| Claims: recalls per second | 0 | 749-770 | 924-1,090 |
| Claims: gateway CPU per operation, by round, µs | 462, 650, 414 | 459, 679, 443 | 484, 677, 441 |
| Claims: mount CPU per operation, by round, µs | 409, 482, 336 | 399, 509, 347 | 410, 503, 358 |
| Claims: violations in three rounds | 0 | 1 | 1 |
| Hot file: `stat`/s of one process | 2,266-2,751 | 8,132-13,520 | 8,467-13,347 |
| Hot file: median save, ms | 4.0-5.1 | 5.7-9.1 | 6.2-8.3 |
| Paused holder: save, ms | 4-6 | 396-446 (bound: 1 s) | 9,388-9,506 |

## Decision

Validate at the shard. Leases make a tight loop on one file 3.5 to 5 times faster, and gain nothing on the main job:

- A host at 150 operations/s rarely returns to a file within its lease, and the files that it does return to are also the most written.
  Calls fell by 1% to 12%, and recalls added more than that. Many recalls go to the writer itself and could ride on its reply, but
  with 400 hosts each hot file would also change 25 times as often.
- One paused host stalls every writer and reader of each file that it has looked at.
- Every path that reveals a revision must wait for the recall. The prototype does not cover `GetFile`, listings, the target of a rename, or the
  instant between a write and its event. The benchmark's checker failed two of its six runs; the one that was examined was a stale read (P4).

Validation is cheap because the leader answers from its own lease, without a Raft round trip.

## What validation costs `ls -l`

One round trip per entry gave 1,700 to 5,800 entries/s on a loaded machine. Leases of a few milliseconds, which need no recall, have since
removed it: see [path-resolution.md](path-resolution.md).

On a new cluster it ran at only 360 to 850 entries/s. Just-saved files were the wrong guess. Until a gateway has seen its first feed canary, each lookup also
sends a HEAD, and with 2 s rounds that lasted up to 4 s. The first rounds now take 50 ms: `bench operations --entries 300` went from
389-462 to 3,696-5,818 entries/s (three alternating runs).
