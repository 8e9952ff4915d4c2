# `verify` can miss its 60 s after lost events in an evicted tree

**Open.** `duplexfs verify --seed 4101 --gateways 3 --idle-time 0s --duration 45s` has a state limit of 1 KiB and loses all
events for 21 s. In 3 of 7 runs, on 4 cores of a machine with a load of 50 to 200, one or two such PUTs were not on the
mounts 60 s after the last fault. The objects were in the bucket. One of those runs used the earlier build 36d97cb7.

| Runs | Operations | Result |
|---|---|---|
| 3 | 46,000 to 61,000 | Failed |
| 3 | 28,000 | Converged in 42, 45 and 48 s |
| 1, with a limit of 140 s | 28,000 | Converged in 134 s |

The scan skips evicted directories, so only the check that follows a listing by 40 s heals them. The contract counts its
60 s from that listing, and `verify` from the last fault. The likely cause is that its first comparison reaches a
directory over 20 s late, but no run has shown that.

- On a quiet cluster, four lost PUTs in evicted directories had all appeared 43 s after one `find`.
- **Wrong guess:** that the wait for the probes' exports delays the first comparison. In the two runs that measured it, the
  comparison began within 1 s. A bound on that wait was not kept.
