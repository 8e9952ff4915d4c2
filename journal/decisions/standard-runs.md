# Standard runs on the way to the peak

[docs/performance.md](../../docs/performance.md) has the current figures. These are the others, on 32 cores with 400 mounts.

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
