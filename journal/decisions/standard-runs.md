# Standard runs on the way to the peak

[docs/performance.md](../../docs/performance.md) has the current figures. These are the others, on 32 cores with 400 mounts.

## With compressed tables

Runs of 60 s, with the columns of the next section. The first six alternated, and so did the last six. `af914e5` ran through `--product-binary`.

| Commit, load, profile | Wait, s | Within the limits | Save, `stat`, cached read p99 in ms | Gateways, mounts, store, generator in µs |
|---|---|---|---|---|
| `c3c4ae0e`, 0.4x | 208 | no | 561, 25.7, 28.5 | 293, 252, 155, 124 |
| | 111 | no | 38.9, 18.2, 18.8 | 278, 229, 140, 115 |
| | 10 | no | 42.0, 8.6, 10.4 | 280, 227, 136, 112 |
| `af914e5`, 0.1x | 204 | no | 17.7, 14.9, 16.8 | 726, 758, 336, 152 |
| | 9 | but for 128 violations of today's rules | 8.5, 6.8, 8.1 | 693, 637, 309, 134 |
| | 5 | but for 145 | 8.8, 7.1, 8.2 | 684, 627, 304, 131 |
| `7befde21`, 0.4x, `s3` | 21 | no | 61.4, 13.2, 15.6 | 284, 224, 150, 117 |
| | 3 | yes | 21.4, 7.0, 8.5 | 277, 219, 141, 111 |
| | 2 | yes | 15.0, 6.3, 8.0 | 271, 207, 140, 107 |
| `7befde21`, 0.45x | 4 | no | 69.6, 11.0, 13.0 | 267, 219, 133, 110 |
| | 2 | no | 360, 9.0, 10.6 | 260, 201, 130, 103 |
| `7befde21`, `bench failover` at 0.4x | 2 | no failed operation; slowest action 1,614 ms | 487, 643, 311 | 247, 215, 140, 107 |

The single runs of [disk-queue.md](disk-queue.md) had suggested 0.4x, and perhaps 0.45x. Repeated, neither held in three runs of three.

## With pinned and isolated hosts

Runs of 60 s. *Wait* is how long the guest's CPUs waited for their host. Rows of the same load alternated, and those of 0.4x with `af914e5`, which ran through `--product-binary`.

| Commit, load, profile | Wait, s | Within the limits | Save, `stat`, cached read p99 in ms | Gateways, mounts, store, generator in µs |
|---|---|---|---|---|
| `af5d7f09`, 0.3x | 51 | yes | 13.1, 6.4, 7.4 | 305, 236, 161, 118 |
| | 4 | yes | 9.9, 4.4, 5.2 | 278, 216, 142, 107 |
| | 8 | yes | 10.0, 4.4, 5.2 | 286, 223, 146, 109 |
| `af5d7f09`, 0.3x, `s3` | 15 | yes | 11.0, 5.5, 6.8 | 305, 244, 160, 120 |
| | 3 | yes | 10.9, 4.9, 6.2 | 293, 240, 150, 117 |
| | 2 | yes | 10.1, 4.6, 5.9 | 285, 228, 144, 112 |
| `bafae07e`, 0.35x | 165 | no | 144, 28.3, 29.8 | 292, 243, 154, 124 |
| | 19 | no | 58.9, 6.0, 7.3 | 277, 225, 144, 113 |
| | 85 | no | 47.6, 8.0, 9.4 | 282, 226, 147, 114 |
| `bafae07e`, 0.35x, `s3` | 2 | yes | 19.2, 5.1, 6.4 | 257, 201, 134, 104 |
| | 12 | no | 85.5, 5.9, 8.0 | 266, 217, 139, 110 |
| | 18 | yes | 12.5, 5.9, 7.9 | 275, 225, 143, 112 |
| `9da048b2`, 0.4x | 8 | no | 232, 11.1, 14.0 | 264, 233, 140, 116 |
| | 12 | no | 127, 8.1, 9.7 | 267, 224, 138, 112 |
| | 24 | no | 1,311, 9.1, 11.1 | 270, 227, 139, 114 |
| `af914e5`, 0.2x | 54 | no; 2,808 failed operations | 24,510, 28,836, 25,035 | 610, 991, 270, 158 |
| | 4 | no | 2,834, 11,862, 1,376 | 564, 776, 230, 139 |
| | 6 | no | 3,916, 26,345, 6,324 | 574, 802, 233, 144 |

- The highest load has not risen since `e4fef75`. At 0.3x a call takes 764 µs instead of 926, and most of that gain is the placement, not the product.
- In each miss of the new code the slow saves come in bursts of 2 to 15 s, which fits [the disk's stalls](early-collections.md).
- The placement harms `af914e5`: its mounts and the generator need 10.5 of the hosts' 16 cores, and unpinned its `stat` p99 was 420 ms. So these rows compare CPU, not latency.
  Its 264 to 292 violations were not classified; the first of each run was an unread save that an unlink had left without a retained copy.
- Two sets of shorter runs at 0.45x to 0.6x collapsed: see [pinned-hosts.md](pinned-hosts.md) for the generator's part in that.

## Above 0.3x

Runs of 60 s of `e4fef75` on a development machine, without an alternating baseline. None had a violation or a failed operation.

| Load | Within the limits | p99 of save, `stat`, cached read in ms | Gateways, mounts, store, generator in µs |
|---|---|---|---|
| 0.4x | yes | 14.6, 7.0, 8.8 | 264, 288, 126, 137 |
| 0.4x | no | 23.8, 17.3, 17.8 | 285, 318, 139, 148 |
| 0.4x | yes | 14.3, 7.8, 9.5 | 280, 302, 132, 141 |
| 0.5x | no | 30.1, 19.6, 18.9 | 240, 269, 113, 127 |
| 0.5x, `--pin-hosts` | no | 34.3, 30.1, 39.7 | 257, 205, 116, 105 |

The unpinned 0.5x used 22.4 cores. About half of its seconds had a `stat` p99 under 10 ms, and five had 43 to 81 ms. The cause of those stalls was not traced.

## While cheap imports landed

Single runs of 20 s. `1db1c8b` has the new mount, the first paced rounds and inline lookups. `e48f073` adds imports from events, kernel-cached directory
entries and the store's new front end. *Wait* is how long the guest's CPUs waited for their host, in a run of about 50 s.

| Commit, load | Wait, s | `stat` p99, ms | Gateways, mounts, store, generator in µs |
|---|---|---|---|
| `1db1c8b`, 0.2x | 108 | 319 | 428, 628, 254, 246 |
| `e48f073`, 0.2x | 1 | 5.4 | 317, 365, 173, 152 |
| `1db1c8b`, 0.35x | 27 | 38 | 353, 494, 178, 202 |
| `e48f073`, 0.35x | 299 | 7,733 | 323, 493, 158, 202 |
| `1db1c8b`, 0.35x, `--pin-hosts` | 279 | 13,500 | 436, 584, 231, 257 |
| `e48f073`, 0.35x, `--pin-hosts` | 16 | 16 | 302, 273, 145, 123 |

A starved guest raises every figure, so these runs do not show whether pinning gains.

## Before the redesign, at 0.1x

Medians of three alternating runs of 60 s, `af914e5` against `e22333c`: 2 and 3 runs within the limits, `stat` p99 8.8 and 7.2 ms, gateways 706 and 638 µs,
mounts 849 and 708 µs, 3.95 and 3.55 HEAD and LIST requests per PUT, $1,326 and $1,303 a day.

## Cluster version 2

**One machine holds 0.2x for 2 minutes within all limits. The targets of 0.5x and 1x are missed.**

`bench claims --hosts 400 --sparse --load 0.2 --duration D` makes 12,000 file operations and 3,000 PUTs per second, with sizes divided by 64.
The runs of 15 s alternated. Latencies are p50; p99 in ms. No run had a violation or a failed operation, and those in the table met all limits.

| | `c07ada0`, 2 minutes; two runs (one more void) | `c07ada0`, 15 s | `0700cb2`, 15 s; one run (two more void) | Limit on p99 |
|---|---|---|---|---|
| Save | 2.1 to 2.3; 7.0 to 7.5 | 2.4 to 2.5; 6.6 to 6.8 | 2.4; 8.0 | 25 |
| `stat` | 1.6 to 1.7; 5.6 to 6.0 | 1.9 to 2.0; 5.0 to 5.2 | 1.8; 8.4 | 10 |
| Cached read | 2.1 to 2.3; 6.6 to 7.1 | 2.4 to 2.5; 6.1 to 6.3 | 2.6; 8.3 | 10 |
| Mount to bucket | 356 to 360; 455 to 457 | 358 to 369; 455 to 463 | 301; 334 | 1,000 |
| Bucket to mount | 103; 188 to 189 | 105 to 117; 177 to 196 | 54; 81 | 1,000 |
| CPU per file operation in µs: gateways | 428 to 458 | 453 to 462 | 541 | |
| Mounts | 358 to 381 | 414 to 424 | 401 | |
| Store | 258 to 269 | 258 to 267 | 365 | |
| Generator | 184 to 195 | 202 to 208 | 216 | |

An operation costs about 12% less CPU than at `0700cb2`; the target of half is **missed**. **Both sync lags and the mounts' CPU are higher.**

Three runs of `c07ada0` at 0.25x, alternating with the tag `baseline`, and three at 0.35x were all void. They missed the latency limits, and had no violation
or failed operation. The last valid comparison at `--load 0.25 --duration 15s` met the latency limits in one run of three:

| Figure | `5095ad3` | Baseline |
|---|---|---|
| Save p99, ms | 10 to 13 | 11 to 2,589 |
| `stat` p99, ms | 8.3 to 13 | 22 to 229 |
| Cached read p99, ms | 10 to 14 | 21 to 270 |
| Cores in all | 19.1 to 20.4 | 22.7 to 25.2 |
