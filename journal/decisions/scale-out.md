# What grows with the number of gateways

`bench claims --gateways 100 --hosts 400 --stores 1 --sparse --load 0.03 --document-sets 4 --duration 16s --store-profile s3` on one overloaded machine had no violation and no failed operation,
at `ee98c2a` and at `2f33bcc`. Both runs missed the latency and lag limits. Their calls per second, for about 900 scheduled actions:

| Call | Grows with | `ee98c2a` | `2f33bcc` |
|---|---|---|---|
| Renewal of directory leases | hosts times gateways | 17,100 | 8,500 |
| Sample for the status page | gateways squared | 1,300 | 2,100 |
| Directory lookup by a gateway | gateways times shards, up to one per import | 1,100 | 1,200 |

A host that uses more than 48 shards now renews only those that hold a parent directory, because the lookup of a path's last directory adds no round trip.
That bounds a round by the upper levels of the tree instead of by the cluster. The others were left: each is at most 21 calls per gateway and second.

Batches between pairs of gateways shrink as the cluster grows. At 100 gateways nearly every event had its own call. Routing in two hops would restore them, and was not built.

The export lag does not grow by itself: 60 gateways with 3 replicas and 60 mounts at 0.03x had a p99 of 0.39 s (one run).
By arithmetic, the first limit is the intake directory. It has a tenth of the new keys on one shard, so among 60 gateways its leader imports 5 times the mean.
