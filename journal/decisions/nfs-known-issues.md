# NFS: which known issues were defects, and which are limits

This continues [nfs-gaps.md](nfs-gaps.md). Statements about Linux are from the source of 6.1.197. Each fix has a test
that failed before it, unless its section says otherwise.

## ESTALE from an open

`do_filp_open` ends with one attempt under `LOOKUP_REVAL`. If another process has cached a handle for the name, that
attempt sends LOOKUP, and opens by handle if the result is equal. The server returned unused handles for 1 s after a
refusal, so a stall of 1 s gave `ESTALE`. The test sends those requests, with a stall of 1.5 s.

| Option | Result |
|---|---|
| A longer period | A longer stall still fails. |
| End it at the next OPEN by name | Another process's open ends it early. No request names its process. |
| A new handle at every LOOKUP, for ever | Linux hashes inodes by fileid, so polling makes one chain grow without a bound. Not built. |
| Never show a writer's handle again | `stat` of the name then misses that writer's cached pages for good. Not built. |
| **No end while the host has no writer; 256 handles in turn for each revision** | No clock. A `stat` of such a file costs two LOOKUPs. |

A writer's handle returns once each refusal has had an OPEN by name, and 1 s has passed. A failure there needs four
things on one host: a writer of the file, a process that stalls for 1 s between its attempts, a second that opens the
file meanwhile, and a third that looks it up. The table has the last 2,048 keys, and a takeover empties it.

## Share reservations

Each of several opens added its reservation and then saw the others. Of six racing opens none won in round 8 of the
test. A file now has one pending reservation at most, and an open that meets it waits for its outcome. That costs a
third command for an open with a deny mode. A conflict check in the shard alone would be cheaper, but a reservation
that then loses to an ordinary open would still have denied others.

## The late CLOSE

`__put_nfs_open_context` sends CLOSE from whichever thread drops the last reference, and the completion of each WRITE
and COMMIT has one. So no reply can make `close` wait. Five ways past the wait for that CLOSE are closed:

| Way | Change |
|---|---|
| A new leader knew no expected close | It takes them from the staged drafts, and asks every gateway for the host. |
| The save was refused as late, which is usual at a new leader, and that ended the wait | Only an applied save ends it. This failed 3 of 8 runs of the test after the first change. |
| Another name of a hard link | Such a lookup also waits by inode, and is repeated. |
| A mount had a leased page of the directory | The commit waits for that lease. A scan on a near gateway never showed it in 240 rounds, so the test is in `mountserver`. |
| The handler of a received CLOSE had 10 ms to start | The server waits for the calls that precede the callback's reply. No test forces that delay. |

Wrong guess: I first blamed the late save on a failed one. The first test also paused its link at a byte pattern that
a file handle can contain, so it now commits first.

**Limit.** A host that answers a callback 200 ms after a commit, and has sent no CLOSE, looks exactly like one whose
program has called `fsync` and keeps the file open. To publish would expose half a rewrite, and to wait would block
readers for as long as the file is open. The same holds for a host that is silent for a lease.

## Descriptors after a takeover

- Stored snapshots now cover clean writers and lock holders too. The first write replaces the record by one that has
  only the revision, before it changes anything. The reclaim of a lock no longer advances its view.
- A takeover finds a view's own publication among the stored results of the lease's requests, under the id of the
  draft. That closes the interval between a save and its record at no cost, and covers an unlock of the file itself. A
  result lasts for at least 32 more requests of the host.

**Limit.** The content of a view is stored 2 to 4 s after it was opened, refreshed by a lock or saved. Until then only
the failed gateway knows it, and a replaced file gives `EIO`.

| Option | Result |
|---|---|
| Store at each open | Built. Open, read and close fell from 12,449 to 1,662 a second, and its CPU rose from 186 to 1,073 µs. |
| Each replica remembers replaced snapshots in memory | Not built. It adds to every save and import, and a speculative revision that was rolled back could give other bytes. |
| The version id in the handle | It does not fit, and an unexported revision has none. |

A working directory that was pruned gets `ESTALE` after a takeover. NFS has no open of a directory, so the server
cannot tell which to store. Its handle must survive renames, so it cannot hold a path.

## A late takeover with locks

The locks of a host whose gateway had failed ended after three leases, although nobody wanted them. They are now
overdue instead, for up to the hour of the standby. A conflicting request or test frees them first, so it gets the
answer that it got before. A request that is forwarded from another shard sees them as held until its host has learned
the file's location, unless it waits.

**Limit.** A failed gateway with a slow takeover looks like a failed gateway with a failed host. A lock that another
host requests must therefore end with the lease. So must an unsaved `O_EXCL` name, for which programs poll with `stat`.
Share reservations also end then; deferring that was not built, since Linux requests none.

## Write-only opens

The OPEN of `O_WRONLY|O_APPEND` equals that of `O_WRONLY`, and the handle in its reply decides for good whether two
descriptors share a page cache. The contract asks appenders for a lock only between hosts, so they must share one.

| Option | Result |
|---|---|
| A view for each write-only open | Built. The second appender of a host gets `EIO`, in both tests of appends. |
| The same, and merge writes at the end as appends | Not built. `command >>log 2>>log` would lose its order, and a writeback could split a line. |
| Share only with `O_CREAT` | Not built. It is a guess: `dd conv=notrunc` has that flag, and some appenders lack it. |

**Limit.** Such opens share their content until one has flushed something else than an append.

Before Linux 5.18 the unlink of an open file and a rename onto it start with the same request, so that rename cannot be
atomic: see [nfs-names-and-speed.md](nfs-names-and-speed.md).

## fsx

Debian and conda-forge have no fsx. `test/nfs/exerciser.py` has its reads, writes, mappings, truncations and copies,
and also `O_DIRECT`, appends and reopens. Each test run gives it new seeds, three sets of mount options, and two kills
of its gateway. The stress test ran it with the real fsx, SQLite and git for 3 minutes and 41 faults, without an error.

## Speed

The benchmark's client hid the servers: the generated decoder took 2,000 µs for a READ of 1 MiB. With a comparison in
place, duplexfs went from 810-911 to 2,400-2,485 reads a second, and Ganesha from 683 to 1,198-1,625.

Alternating runs on four shared cores could not resolve 10%. So the variants also ran at the same time, three times:

| Variant | Server CPU for open, read and close, in µs |
|---|---|
| Before | 208, 186, 179 |
| SEQUENCE and READ decoded in place (kept) | 201, 172, 168 |
| Also replies gathered after a yield (dropped again: it takes them out of the memory budget) | 195, 165, 167 |

A lookup without the file's bytes, which the READ then gets in its own gateway, took 178 to 203 µs against 149 to 170
in alternating runs. The rest of the profile is flat: system calls are 28%, allocation 11% and the scheduler 11%. Two
of three hosts pay a second round trip, to the leader of the shard.

## Finds of an independent tester

A tester with Linux hosts and several users on each found these. Each fix has a test.

| Find | Cause | Change |
|---|---|---|
| One lost lock published other users' half-written files, freed their locks, and left them unfenced | After `NFS4ERR_NO_GRACE`, `nfs4_reclaim_open_state` gives up all reclaims, and the server took the rest for closed | `NFS4ERR_RECLAIM_BAD`. What remains of a file with a refusal counts as neither a close nor an unlock |
| An interrupted unlock published every user's edits, but no rewrite of its own file | The takeover knew only that some lock had ended | A draft records the files that its author has locked |
| An unlock published an edit that another process of the user had begun under its own lock | No request names a process | A file with an exclusive lock waits for that unlock |
| A lock that had advanced across a rewrite was lost at a takeover | Nothing recorded that revision | Such a grant stores it, at one more command |
| The creator of a lost `O_EXCL` name was not fenced at another gateway | No reclaim shows `O_EXCL` | Each lost never-saved file fences its user until its close |
| One user's shared lock advanced another user's reader | They had one view | Each user has its own read-only views |

**Limits.** Within one user of one host, an unlock still publishes another process's flushed, unlocked edit, and a lock
still refreshes another process's reader. Both send the requests of a single process that relies on exactly that.
Linux flushes nothing at a rename, so a file that is renamed before its `fsync` or `close` has the name while empty.
