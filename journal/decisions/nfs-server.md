# The NFSv4.1 server

**Problem.** Hosts of an old network mount should need no new software, and keep the promises. Re-exporting the FUSE mount does not work: NFS-Ganesha cannot export it,
and the kernel's server published half a rewrite and served a version that was 5 s old. An ordinary NFS server mixed 59 of 62 reads under PUTs. Those figures,
and those marked *study*, are from an in-memory experiment with Linux 6.1 and 6.12 clients.

## One core for each client

| Option | Result |
|---|---|
| The gateway's own node identity for all clients | One lease for all hosts, no prefix check at the shards, and gateways answer a node's lookups without asking the bucket. Not built. |
| A host certificate for each client | Needs the authority's key, which a cluster need not hold. Not built. |
| **A node acts for a host** | It sends a second certificate that only describes the host. The shards then enforce prefix, read-only and squashing as for a mount, so a forged handle needs no check of its own. No change to the RPC layer. |

The cost is a TLS connection from each client's core to each gateway, also to its own.

## Snapshots

A client has one page cache for each file handle. Results of the study:

| Policy | Old descriptor | New open |
|---|---|---|
| One handle | mixed | new |
| Revision pinned for each client | snapshot | old until the last close |
| `ESTALE` for old reads, or a changing fileid | fails | new, or fails |
| A handle for each revision | snapshot | old, because the client opens by its cached handle |
| **The same, and OPEN of an unsuitable handle is stale** | snapshot | new, with one more round trip |

With the last, 41 of 398 contended opens saw `ESTALE`, and none of 3,529 once LOOKUP returned unused handles for 1 s. The server does both.

The study gave each write-only open its own view. Two `>>` on one host would then write at the same offset and one would lose, although the contract asks for a lock only between hosts.
So write-only opens share the host's write view unless one of them truncates. Only an OPEN by name shows that, so such an open by handle is redirected.

A handle has the directory, the inode and up to 89 bytes of the name, so it needs no index of inodes and imports pay nothing. A longer name is completed from a table, or by a listing from that prefix.
The gateways follow a rename for 90 s; after that a closed file's handle is stale and the client looks up its path. An open file is followed by the core, and a directory is found by its inode for ever.

## Publication

`fsync`, `fstat` and background writeback send the same requests, and publishing stable writes exposed half a rewrite (study). So COMMIT stages a draft, and CLOSE or an unlock publishes it.
Linux sends an append as the whole last page. The server compares that page's saved start and drops it, which keeps the save an append for readers.

## Actors

The core's actor is the uid. One actor for each open would have kept views apart without a switch in the core, but the unlink of a file that "another" actor has saved makes a retained copy,
so each SQLite transaction would have left one of its journal. `session.Config.KeepsViews` turns off the advances that a client's cache would not notice.

## Locks

- `flock` arrives as a lock on every byte, and mounts keep the two kinds apart. Such a lock takes both, at two Raft writes instead of one. With only the range, an NFS host and a mount could both hold `flock`.
- Polling clients needed 7.4 s for a handover (study) and would starve behind the mounts' queue. Holding the LOCK request open blocks signals, since Linux waits for it killably only.
  So the server queues in the core for the client, sends CB_NOTIFY_LOCK, and gives the lock up if nobody claims it within 2 s.
  After a wait of 3 s, a handover from a mount took 6 to 10 ms in five tries. An interrupted request delayed the next holder by 1.9 s.
- Share reservations are refused. They could exclude only one gateway's clients, and Linux sends none.

## What failed

- **`SEQ4_STATUS_EXPIRED_SOME_STATE_REVOKED` after a lock expired.** I expected Linux to test its stateids. It clears all its opens, opens them again by handle, and abandons those that get `NFS4ERR_STALE` without a CLOSE.
  That broke snapshots and left the user fenced for good. The server sets no flag, and answers `NFS4ERR_EXPIRED` for the lock's own stateid.
- **A handle with a random directory id** waited 60 s, because a shard takes an id above its counter for a directory that is on its way. Damaged requests found it. Handles now end in a checksum that includes the cluster's id,
  which also keeps the handle of an earlier cluster from naming another file. A client that computes the checksum can still stall its own request.
