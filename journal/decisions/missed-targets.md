# Targets missed on one machine

The figures are in `docs/performance.md`.

## Claims: 0.2x instead of 1x

1x on 32 cores allows 533 µs of CPU per file operation for everything. The system needs 1,340 at 0.2x. Tail latency passes
its limit at about 20 busy cores. A system-wide `perf` profile at 0.15x, close to the baseline, as shares of each kind of process
(they overlap):

| Process | In the kernel | Largest parts |
|---|---|---|
| Gateway | 33% | Go scheduler 19%, applying commands 15%, TCP sends 10%, allocation 10%, import and export workers 9%, state reads 8% |
| Store | 35% | HTTP connections 26%, Go scheduler 16%, allocation 10%, TCP sends 9%, applying commands 9% |
| Mount | 50% | Go scheduler and epoll 25%, LOOKUP 22%, FUSE replies 12% |
| Generator | 65% | FUSE requests 23%, S3 client 19%, Go scheduler 18% |

The top two symbols in each are the kernel's wake-up and context switch. No function of the project exceeds 3% by itself. With
400 mounts each one handles a request every few milliseconds, so nothing batches there, and its directory leases have usually expired.

What was tried is in [node-runtime.md](node-runtime.md), [mount-cpu.md](mount-cpu.md), [store-cpu.md](store-cpu.md),
[replication-cpu.md](replication-cpu.md), [read-leases.md](read-leases.md) and [head-or-trust-events.md](head-or-trust-events.md).
The store, the mounts and the generator together already exceed the budget, so a free gateway would not reach 1x either.
The largest step left in the gateway is to stop applying every import on three replicas, since the bucket can supply it again.

Disk space is a second limit. Ten minutes at 1x add 330 GB to a versioned bucket with 3 replicas, and the machine had 79 GB
free. The longest run at 0.2x took 3 minutes. The bad feed at 15,000 PUT/s for 10 minutes was not run for the same reason.

## Small files: not twice the faster peer

A create with `fsync` is two commits on three replicas, and its export, the store's three replicas and the returning event run
on the same cores. The peers that come close write one copy. A repeated read asks the shard's leader at each open, as P4
requires, while JuiceFS answers from the kernel's caches; [read-leases.md](read-leases.md) has that alternative.
These phases were not profiled separately.

## Rename of 3 million files: 246 s instead of 150 s

The run used 1.23 ms of gateway CPU and 0.84 ms of store CPU per file, 26 cores in all. 150 s would need 1.3 ms together.
[directory-move.md](directory-move.md) has the profile and the designs.

## Runs that gave no figures

SeaweedFS failed its first write in all three side-by-side rounds, because `bench/with-peer.sh` did not yet warm it up through a mount.

A last comparison of `ce8348e` with the baseline was discarded. The VM's cores waited for their host about as long as they ran, or
longer, and the claims runs of both commits timed out. The phases that finished gave 21,000 to 24,700 imports/s, 3,700 to 5,600
exports/s, 680 to 1,370 creates/s (baseline 1,530), 2,300 to 2,500 entries/s for `ls -l`, and 550 to 620 lock handovers/s.

A comparison of `b523906` with `0700cb2` was discarded for the same reason. Both commits had failed operations, and `b523906` had more.

A comparison of `c07ada0` with the baseline at 0.25x, which also ran 0.35x and unshrunk sizes, was void: the CPUs waited 59 to 269 s in each round.
Whether `c07ada0` holds more than 0.2x is therefore unknown.

## What has regressed since `0700cb2`

Three alternating runs of `bench claims --hosts 400 --sparse --load 0.2 --duration 15s` and `bench small-files --files 8000`.
Two runs of `0700cb2` are void, because the CPUs waited 17 and 25 s for their host. In the other four they waited 1 to 6 s.

| | `0700cb2`, one run | `c07ada0` | Cause |
|---|---|---|---|
| Mount CPU per file operation, µs | 401 | 424, 420, 414 | Reading the caller's system call. It was 650 at `9481d2b` ([mount-cpu.md](mount-cpu.md)). |
| Bucket to mount p99, ms | 81 | 190, 177, 196 | Paced batches, which save gateway CPU ([sync-batching.md](sync-batching.md)). It was 287 at `9481d2b`. |
| Mount to bucket p99, ms | 334 | 455, 457, 463 | The same pacing. |
| Creates with `fsync` per second | 5,062 | 4,442, 4,429, 4,649 | Not bisected. `a5179d4` still had 4,867 to 5,172 ([small-files.md](small-files.md)). |
| Repeated reads per second | 51,408 | 45,009, 44,213, 45,230 | Not bisected. |
| Renames per second | 11,344 | 11,141, 10,285, 10,400 | Possibly noise: `0700cb2` has ranged from 11,234 to 12,196, and `a4aab79` from 10,568 to 11,775. |
