# NFS: repeated requests, late takeovers, snapshots and share reservations

Each change has a test in test/nfs that failed before it, unless its section says otherwise.

## Changes of names run once

A create, `mkdir` or link whose reply was lost reported `EEXIST`, and a repeated unlink removed the next file of that name.

| Option | Result |
|---|---|
| Match the repetition by name (the earlier rule, for removals) | Unsafe for creates: a second process would be told that it has the lock directory. It also ran the repetition first. |
| The verifier of an exclusive create | `mkdir` and link have none. |
| Store session, slot and sequence with the result, and note the refused retransmission in the gateway's memory | Exact, but one `EEXIST` in 117 moves, 0.5 to 2 s apart. I attribute it to a second move before the repetition, without a trace. |
| **The same, with that note on a shard** | Two commands for each interrupted change, and none otherwise. The rule by name is deleted. |

A mount's requests gain one zero byte, and its results lose a hash.

## A gateway whose lease was adopted

With 111 moves on a guest with three processors, all four programs of one host failed in the same second, SQLite with `disk I/O error`. The logs did not reach back to it.
The code had two ways to serve a host from a core that had lost its lease: a CREATE_SESSION on a connection that had shown no foreign session found the host's earlier state, and the claim of a gateway
that the host had given up could apply last. A test of both failed. Such a core now answers `NFS4ERR_BADSESSION`, and the host reclaims.

That was not all: one host failed in the same way after 38 moves. Its logs showed two connections to one gateway within a second, the first of which ended the lease, as a reboot does.
From my knowledge of the client's source, Linux purges its state like that after `NFS4ERR_SEQ_MISORDERED` from CREATE_SESSION. It got that when it moved between EXCHANGE_ID and CREATE_SESSION to a gateway that
still knew its client id. Each gateway now starts that sequence at random, and answers a foreign one with `NFS4ERR_STALE_CLIENTID`. The first failure may have had this cause too.

## A late takeover

Keeping the drafts of an ended lease would need a second kind of draft and a chain of epochs. Instead the lease does not end: its home extends it, for up to an hour, while no shard has a lock, an `O_EXCL` name or
a reservation of it. The cost: if host and gateway both die, its conflict copies appear after that hour, and its never-saved names stay until then.

## Readers of replaced files

A handle has no room for extents, and the bucket lacks revisions that were never exported. Storing each open would add two commands to every read. So a view is stored once two samples, 2 s apart, have seen it.
The reply to a lock or to an append that advances it first waits for the removal of the record; otherwise a takeover would restore older bytes under newer cached pages.
Younger opens and writable ones still get `EIO`. Its test waits for a new metric, so it was not run against the earlier binary.

## The late CLOSE

A fixed 200 ms covered only a running host on a good network. The first lookup now has the shard's leader call the host back, no earlier than 200 ms after the commit. The answer follows any CLOSE in the same connection.
The cost: the readers of a file wait up to `--lease` if its writer fails just after an `fsync`. Pages are not leased in such a directory.

What no server can remove: a host that answers callbacks while the thread that sends CLOSE is starved sends exactly what a host sends that has called `fsync` and keeps the file open.
Also open: a change of the shard's leader, another name of a hard link, and a takeover that comes after `--lease`.

## Write-only opens

`open(O_WRONLY|O_APPEND)` and `open(O_WRONLY)` send the same OPEN. With one view each, two `>>` on one host write at the same offset, and one becomes a conflict copy. Merging writes at the end as appends would
concatenate those of two programs that meant one offset. With one view, the two share a page cache, which the server cannot split later. So the choice must be made before the first write, and appenders decide it.
A write-only open no longer joins a view that has shown an edit in place. Two that are opened before any flush still share, which DESIGN's list of differences does not mention.

## A rename onto an open file

Deferring the removal was rejected before, because an unlink sends the same silly rename. Linux since 5.18 sends none for the unlink of a file whose OPEN had `OPEN4_RESULT_PRESERVE_UNLINKED`, and states its release in EXCHANGE_ID.
For such a host and such a handle the file keeps its name until the second RENAME. If none comes within 5 s, it is removed unless it has changed.

## Access across an import

Without an access check the core refused every opener, so the gap was a needless `EIO` and no disclosure: the test of a rename's loser passed before too. Setting the check alone would have made one,
since users of a host share a view and only the first was checked. The core now checks each.

## Share reservations

| Option | Result |
|---|---|
| Locks in a third lock space | Every open would need one, or a test: a command or a round trip each. Not built. |
| **A list on the root's shard, of which each gateway has a copy for 2 s** | An ordinary open reads a map, and a gateway makes one query in 2 s. An open with a deny mode costs two commands and a call to each gateway. Opens now need the root's shard. |

The opens of a gateway that is down are unknown, so a reservation can be granted beside one that is reclaimed later.

## Guards

A keyed checksum would not stop a client that knows the cluster's id. The directory's shard instead fetches the allocator's pending messages, and refuses an id that is still unknown: at once instead of after 60 s.
Requests and replies have one budget for all connections, with a unit test; there was nothing to run it against before.

## Lookups in the process

A gateway that leads the shard now answers its own hosts' lookups of files without a connection. Directories keep the connection, on which their leases are recalled.
`bench nfs --duration 3s` on three shared cores at load averages of 70 to 500; lookups a second, with the servers' µs of CPU:

| Round | Before | After | Ganesha |
|---|---|---|---|
| 1 | 11,699 (136) | 15,290 (102) | 15,112 (106) |
| 2 | failed with `NFS4ERR_BADSESSION`, probably a client idle for 20 s during a stall | 19,311 (89) | 15,365 (98) |
| 3 to 5 | not run | 20,463 (84), 19,971 (86), 22,310 (76) | 16,583 (108), 16,029 (115), 15,221 (121) |

One of three clients gains, and a closed loop gives it more than a third of the requests. A larger cluster gains less. Reads of 1 MiB were at 65% to 117% of Ganesha, with either about 1,200 or over 2,500 µs of CPU; the cause is not known.

## Stress with three processors

Two hosts, a move every 0.5 to 2 s, on the same overloaded cores.

| Server | Faults | SQLite transactions | Result |
|---|---|---|---|
| Before | 74 moves | not counted | `EEXIST` from an exclusive create |
| Refusals in memory | 117 moves | 293 | one `EEXIST` |
| Refusals on a shard | 111 moves | 80 | one host lost its state |
| Superseded cores refuse | 38 moves | 154 | one host lost its state |
| The same | 47 moves, kills, pauses and stops | 109 | pass, with fsx and git |
| Random CREATE_SESSION sequence | 16 moves | 186 | fsx got `EIO` from `msync` |
| The same, without fsx | 195 moves | 265 | pass |
| The same, with fsx | 34 moves, kills, pauses and stops | 186 | pass |

In the fsx error no draft was refused, so I infer that the view was clean: an unlock by the same user, or an interrupted one, had published its edit, and the next takeover could not tell that revision from another
writer's. See the last section.

`verify --nfs --gateways 3 --duration 40s`, seeds 8101 to 8105: 81,176 operations, 50 faults, no violation.

## An edit that is published while its writer stays open

The protocol-level client reproduced that inference on the first attempt: lock one file, edit another, unlock, move, and a READ gets `NFS4ERR_IO`. So did an interrupted unlock, and the close of one of two writers of a view.
Each of those now stores the published revision as a stored view without extents, before its reply. A takeover compares the file with that revision instead of the handle's.

| Option | Result |
|---|---|
| Store it with the samples, 2 s apart | No cost for a transaction, but it misses most moves of the stress test. Not built. |
| Store an intent before the save | It cannot tell the view's revision from another writer's that made the save a conflict copy. Not built. |
| **Store it after the save** | One more command for such a publication, unless it only appends. A failure between the two commands still gives `EIO`. |
| Put the handle into the save | No interval, but a field in every save and a row on the file's shard that the lease must delete. Not built. |

## An open under PUTs on a starved guest

`TestConcurrentReadersNeitherMixNorRegressUnderPuts` failed once at a load average above 200: `open` returned `ESTALE`. The probable cause is that the guest stalled for longer than
`redirectDuration` between its retries, so that a LOOKUP brought a used handle back. It is not traced or fixed.

This, and what the earlier sections leave open, continues in [nfs-known-issues.md](nfs-known-issues.md).
