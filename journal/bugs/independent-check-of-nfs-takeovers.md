# Finds of an independent check that are still open

A tester who wrote none of the code recorded 927,537 operations under 691 faults, on FUSE mounts, Linux NFS hosts and S3. Of those, 177,741 ran on `c3c4ae0e`.
FUSE and S3 had no violation, and no acknowledged write was lost. Six finds on NFS were [fixed](../decisions/nfs-known-issues.md). These remain:

| Find | Evidence | State |
|---|---|---|
| A lock holder read a new revision cut to 8,320 of its 19,200 bytes (P2, no fault) | Once. It had waited for `flock` while a FUSE host saved the longer revision, and another user of its host was opening the file | 884 directed locks did not reproduce it. One guess is that the other user's older attribute reply restored a stale size in the kernel |
| An unlock publishes the half-done edit of another program of the same user (P2, no fault) | 2 torn reads in 19,397 operations | The server sees users, not processes |
| A rename before `fsync` shows an empty file until `close` | Always | Linux does not flush at a rename |
| Found by the project's exerciser instead: a read within the file returned no bytes | Once, with seed 1945960746 and `lookupcache=all`, at a load average of about 180. It followed a truncation, a reopen and a copy | The same seed passed on an idle machine. Not traced |
| A host stalled for 61 s | 1 of about 95 reconnections through a proxy that closes them | Not traced |

The check did not cover upgrades, the move of a site, the loss of a whole cluster, eviction, shared opens, squashed exports or clock jumps.
