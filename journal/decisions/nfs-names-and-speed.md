# NFS: hidden names, pruned directories, the checker and speed

## Silly renames

Linux renames a file that is in use to `.nfs<fileid><counter>` before it renames over it. `OPEN4_RESULT_PRESERVE_UNLINKED` spares only the unlink of an opened file.
As an ordinary rename, that name reached other hosts and the bucket, and stayed there if the host died.

| Option | Result |
|---|---|
| Remove the file at once (chosen) | No state. The view keeps the content, and Linux ignores the failure of its later REMOVE. The name is absent until the second RENAME, as on any NFS server. |
| Acknowledge, and defer the removal until the second RENAME | Would make the replacement atomic. But an unlink sends the same first request, so an acknowledged unlink would be invisible for a time, lost in a crash, or applied to another host's later save. Not built. |
| A table of virtual names | Not needed: Linux does not look the name up again. |

The fileid in the name must be that of the source, so a user's own `.nfs` name is safe. FIFOs and sockets keep the ordinary rename, since they have no view.

## Pruned directories

The handle of a pruned directory stands for its last known path, as the node of a mount does. The table of paths is in one gateway's memory, so a takeover ends that.
Storing paths in handles was rejected: they do not fit 128 bytes. A handle is not followed into a replaced parent with other permissions, unless everyone may search it.

## Unpublished writes in status

Each gateway samples its dirty views every 2 s. A time in the replicated draft would survive a takeover, but needs a format change and a scan of each shard.
So the age starts again after a takeover.

## The checker

The `nfs` workload of `verify` uses the protocol-level client, so that it needs no guest and the checks need no exemption. It therefore sends no COMMIT and does no reclaim;
test/nfs covers both with Linux. Eight runs of 30 s with 87 faults (65,639 operations of all clients) found no violation.

## Speed

`bench nfs --duration 3s`, everything on 3 cores of a machine with a load average near 50, three alternating runs. Server CPU in µs for each operation, summed over three gateways:

| Server | stat | open, read, close | 1 MiB read | create, write, close |
|---|---|---|---|---|
| First version | 102, 94, 96 | 230, 250, 237 | 2213, 2072, 2277 | 1560, 1665, 1605 |
| Blocks read in-process (kept) | 97, 82, 104 | 231, 200, 227 | 1103, 1008, 1231 | 1900, 1545, 1550 |
| Also replies gathered into one writev after a yield (dropped) | 106, 92, 124 | 272, 230, 290 | 1112, 970, 1324 | 1505, 2045, 1825 |
| NFS-Ganesha 4.3, VFS | 88, 69, 85 | 206, 159, 243 | 1381, 1319, 1365 | 1300, 1180, 775 |

The large file is freshly written, so it is read from chunks. A range of an object still goes to the gateway that caches it, or each gateway would download it.

A stat costs two round trips, to the gateway and from there to the leader of its shard, and system calls are 41% of its profile. A connection inside the process would spare
the second only for the shards that this gateway leads, and needs callbacks in both directions. It was not built.
