# Figures of earlier commits

[docs/performance.md](../../docs/performance.md) has the current figures. These are the ones that it had before the runs of
[peak-on-separate-machines.md](peak-on-separate-machines.md). Each section names its commits.

## The claims workload on separate machines

**The latency limits are missed at every load that was run, and neither 1x nor 4x is held.** 0.75x on independent sets was held for 30 s.

The virtual machines have 4 to 8 cores. Their traffic passes through tunnels that use the same cores, so the network floor rises with the load, and their
processors differ by up to a factor of 2. Unless a row says otherwise: `c07ada0`, 14 gateways with 5 replicas, 20 store nodes with 3 replicas and the `s3` profile,
and 400 mounts on 16 hosts. The two loads below alternated on one cluster, three runs each. Each run also paid for the checks for lost events that the
previous final comparison had caused. Latencies are p50; p99 in ms.

| | 0.25x, 20 s | 0.75x, 3 independent sets, 30 s | Limit on p99 |
|---|---|---|---|
| Network floor: 1 round trip | 2.3 to 2.4; 9.4 to 10.5 | 3.0 to 3.3; 13 to 15 | |
| 2 round trips | 4.6 to 4.7; 17 to 19 | 6.1 to 6.8; 23 to 26 | |
| 3 round trips | 6.8 to 7.1; 23 to 27 | 9.2 to 10.2; 32 to 35 | |
| `stat` | 4.6 to 5.4; 81 to 115 | 5.9 to 6.4; 37 to 153 | 10 |
| Cached read | 5.5 to 8.0; 114 to 181 | 7.6 to 8.3; 59 to 393 | 10 |
| Save | 7.6 to 7.7; 43 to 63 | 10 to 11; 37 to 83 | 25 |
| Whole locked edit | 46 to 49; 317 to 946 | 59 to 62; 561 to 2,425 | |
| Mount to bucket, p99 | 623 to 889 | 614 to 971 | 1,000 |
| Bucket to mount, p99, with up to 2,000 of feed delay | 2,390 to 2,460 | 2,390 to 2,490 | 3,000 |
| Last action's end after the schedule | 52, 122 and 1,260 | 118 to 141 | 1,000 |
| Violations and failed operations | 0 | 0 | 0 |

| Single runs | Result | Target |
|---|---|---|
| 1x on 4 independent sets, 10 s | Floor 4.0; 30. `stat` 8.3; 74. Save 13; 65. Gateways use 29 cores. No failed operation. | 11 cores with 3 replicas: not run |
| The same for 10 minutes | Edits timed out from 186 s on, and the run was stopped. | **Missed** |
| 4x on 16 independent sets, 10 s; 40 gateways with 3 replicas, 48 store nodes, 50 hosts | Floor 7.4; 53. `stat` 18; 461. No violation or failed operation, but edits ended 6.5 s late. | **Missed** |
| The same on 64 smaller sets, 60 s | One gateway fell behind, and renames timed out after 76 s. No final comparison. | **Missed** |
| One gateway loses power, is cut off, or pauses, at 0.5x on 4 sets | Slowest whole action 1.0, 2.1 and 2.9 s. Import lag at most 3.3 s. Export lag up to 20 s. No failed operation. | 1.2 s at 1x: **missed**; 5 s |
| One gateway gets 100 ms of delay and 2% loss, in the same run | It is named after 4 s, and `stat` p99 is normal after 9 s. Slowest whole action 6.8 s. | 10 s |
| All of 10 gateways lose power for 3 s, at 1x on 4 sets, at `f27e6cc` | Almost nothing completes for 8 s, and the full rate returns after 22 s. No violation. Edits had been timing out since before that fault. | 8 s: **missed** |
| `bench rename` and `bench rename --flat`, 3 million files; 10 gateways with 3 replicas, 14 store nodes, `local` profile, at `836a3ec` | `rename` returns in 31 and 25 ms. The bucket converges in 77 and 208 s. Other documents sync with p99 0.46 s. Gateways peak at 0.8 and 1.6 GiB. | 100 ms; 60 s: **missed**; 5 s |
| `bench bad-feed --load 0.1 --object-load 1 --duration 10m --outage 5m`; 10 gateways | No violation or failed operation. The queue peaked at 4.6 million events, and the feed was current 88 s after the outage. Worst sampled import lag 41 s. Gateways peaked at 1.1 GiB. | No violation |

Scale-out from 5 to 60 gateways and `bench intake` have not been measured on separate machines.

## Hot spots on one machine

At `c785f0b`, with `--hosts 400 --sparse --load 0.1 --duration 12s`:

| Command | Its own figure | Everyone else |
|---|---|---|
| `bench hot-spot --kind document` | 7,950 reads/s of 8,000 offered, p99 4.2 ms | within all limits |
| `bench hot-spot --kind lock` | 155 locked edits/s, p99 2.6 s with 400 waiters | within all limits |
| `bench hot-spot --kind directory` | 1,050 new keys/s, all that were offered | within all limits |
| `bench failover --kill-store` | slowest save 208 ms, `stat` p99 938 ms | outside the limits for 2 s |

## Faults and overload on one machine

The first three targets are for 1x on separate machines, so these runs do not establish them.

| Command | Commit | Result | Target |
|---|---|---|---|
| `bench failover --fault pause --gateways 10 --hosts 48 --sparse --load 0.1 --duration 9s --round-trip 2700us --store-profile s3` | `789e1f9` | Slowest action 0.75 to 0.83 s. Worst sampled import lag 2.3 to 2.6 s. | 1.2 s; 5 s |
| `bench failover --fault delay`, 10 gateways at 0.05x; single run, busy machine | not recorded | The gateway is named after 4 s. After 7 s, under 1% of `stat` calls and saves are slow. | 10 s |
| `bench failover --fault outage --hosts 200 --load 0.3 --document-sets 2 --store-profile s3`; two runs | `35e87cc` | Slowest action 8.7 and 29 s. Not repeated after a [fix](../decisions/failover.md). | 8 s: **missed** |
| `bench flood --hosts 40 --stores 1 --sparse --load 0.03 --duration 24s --store-profile s3 --gateway-cores 4` | `f6eeae3` | Other hosts' p99: `stat` 6.8 to 9.0 ms, save 11 to 18, cached read 14 to 20. The [throttle's rule](../decisions/host-fairness.md) has changed since. | Within the limits: **missed** for cached reads |
| `bench overload --in-process-hosts 100 --stores 1 --sparse --documents 20000 --gateway-cores 1 --load 0.02 --surge F`, which bypasses FUSE; one or two runs each on shared cores | `07946bca` and earlier | Just above capacity the gateways serve 2,900 to 3,400 file operations/s, and at 4 times that file load 3,000 to 3,400. With 3.2 times the PUTs too, 1,800, while the feed keeps up. No leader lapses, a gateway stays below 630 MiB, and latency [recovers](../decisions/overload-control.md) in about 5 s. | Goodput of 80% and recovery in 10 s: **missed** once the PUTs alone need all CPU |
| `bench claims --gateways 100 --hosts 400 --stores 1 --sparse --load 0.03 --document-sets 4 --duration 16s --store-profile s3`; single run, busy machine | `2f33bcc` | No violation or failed operation. Outside the latency and lag limits. | Correct under load |

## Shell commands

`bench operations --entries 1000`, and the same under `bench/with-peer.sh seaweedfs`, in entries per second. These are medians of three alternating runs on 4 cores of a busy machine.
[journal/decisions/scans.md](../decisions/scans.md) has every run, also with a round trip of 1 ms.

| | duplexfs | SeaweedFS | Ratio; the target is 2 |
|---|---|---|---|
| `echo >> log` | 286 | 77 | 3.7 |
| `ls -l` | 12,040 | 3,902 | 3.1 |
| `find` | 20,405 | 10,090 | 2.0 |
| `tar x` | 224 | 145 | 1.5: **missed** |
| `mkdir` | 1,228 | 1,120 | 1.1: **missed** |
| Rename across directories | 812 | 862 | 0.9: **missed** |
| `du` | 9,253 | 10,542 | 0.9: **missed** |
| `rm -r` | 395 | 845 | 0.5: **missed** |
| Lock handover | 618 | 3,033 | 0.2: **missed** |

A repeated `ls -l` of 100,000 files takes 1.1 to 1.2 times as long as on a FUSE server without logic.

## Throughput

These runs alternated with the tag `baseline`, without an injected round trip. They have not been repeated on later commits.

| Command | Per second | `5095ad3` | Baseline | Target |
|---|---|---|---|---|
| `bench import-backlog --files 50000` | keys | 35,600 to 46,300 | 30,300 to 40,100 | 45,000: met in one run |
| `bench export --files 30000` | files | 7,000 to 11,300 | 7,500 to 9,700 | 10,000: met in one run |
| `bench large-file --size-mib 2048` | MiB written | 400 to 530 | 410 to 480 | |
| | MiB read, cold | 590 to 1,350 | 160 to 210 | |
| | MiB read, cached | 3,000 to 3,700 | 3,800 to 4,200 | |

## Small files and other file systems

`bench small-files --files 8000`: 4 mounts, 64 workers and 16 KiB files. `bench/with-peer.sh PEER` runs it on another file system.
Only duplexfs replicates the data and also exports it to a bucket, on the same machine. The two commits alternated.
SeaweedFS 4.18 is one node. Its runs alternated with [`a4aab79`](../decisions/small-files.md) on a machine of the same type, not with `c07ada0`.

| Per second | `c07ada0` | `0700cb2`; one run (two more void) | SeaweedFS | Ratio of medians to SeaweedFS; the target is 2 |
|---|---|---|---|---|
| Create + fsync | 4,430 to 4,650 | 5,060 | 5,020 to 5,220 | 0.9: **missed** |
| Lock + edit + fsync | 5,530 to 5,640 | 5,020 | 5,120 to 5,310 | 1.1: **missed** |
| Rename | 10,300 to 11,100 | 11,300 | 8,580 to 8,780 | 1.2: **missed** |
| First open + read | 28,000 to 29,500 | 23,000 | 11,400 to 11,800 | 2.4 |
| Repeated open + read | 44,200 to 45,200 | 51,400 | | |
| Unlink | 18,900 to 19,900 | 19,200 | | |

**Creates, repeated reads and renames are slower than at `0700cb2`.**

The comparison with JuiceFS 1.4.1 is older. It used `--files 5000`, and `bench large-file` with 4 GiB. JuiceFS keeps its data in one MinIO node, and Redis syncs every write.

| Per second | `c785f0b` | JuiceFS, 1 Redis | JuiceFS, 3 etcd |
|---|---|---|---|
| Create + fsync | 3,820 to 3,910 | 1,080 to 1,350 | 760 to 870 |
| Lock + edit + fsync | 3,700 to 5,000 | 1,050 to 1,680 | 840 to 860 |
| First open + read | 16,700 to 22,700 | 6,400 to 7,800 | 3,400 to 3,600 |
| Repeated open + read | 28,600 to 47,800 | 38,000 to 47,200 | 11,400 to 12,100 |
| Rename | 6,900 to 10,000 | 3,000 to 3,400 | 1,650 to 1,710 |
| MiB written | 420 to 500 | 340 to 400 | |
| MiB read, cold | 680 to 1,510 | 300 to 340 | |
| MiB read, cached | 3,700 to 4,000 | 4,300 to 4,500 | |

Against JuiceFS on Redis, the target of twice the faster peer is **missed** for repeated reads, and for large writes and cached reads.

## Large cases

At `c785f0b`, unless a row names a commit.

| Command | Result | Target |
|---|---|---|
| `bench rename`: 3 million files in 300,000 directories, 1,000 API writes/s | `rename` returns in 14 ms. The bucket converges in **246 s**. Other documents sync with p99 0.47 s. 271,414 writes checked. Peak gateway memory 1,244 MiB. | 100 ms; 150 s: **missed**; 5 s |
| `bench pause` at `9870500`, on a busy machine | The next host has the lock after 9.1 to 9.6 s. | lease + 2 s = 12 s |
| `bench bad-feed --sparse --load 0.02 --duration 10m --outage 5m`, on a busy machine with data on tmpfs | 120,000 events drain in 14 s. Every sampled change shows within 42 s. Gateway memory grows from 488 to 804 MiB and levels off. | see above for 15,000 PUT/s |
| `bench small-edit`: 4 KiB of a 64 MiB and of a 4 GiB file | Save 4.6 and 4.5 ms. Export 313 and 337 ms, each with one uploaded part, and 2 and 32 copied parts. | independent of size |
| `bench idle --gateways 100 --hosts 400` | 1.6 cores. A mount has 10 MiB of private memory, and 28 MiB with its cache at 0.2x. | 2 cores; 40 MiB |
| `bench memory`: 5 million entries | Import at 247,000 keys/s. Gateway memory 635 MiB, restart 4.2 s. | 50 million: storage layer only, see [the journal](../decisions/replication-cpu.md) |
| `bench eviction --state-limit 16MiB --stores 1` at `83da8bb9` or later, on a busy machine | The state stays at 13.7 to 14.4 MiB while hosts touch ten times the limit, 343,296 files. | level |
| `bench large-directory --kill-gateways --stores 1`, likewise | The first of 1.25 million entries comes after 74 ms, and the last after 91 s. | 2 s |
| `bench cold-read --store-profile s3 --stores 1`, likewise | 3.1 bucket requests and 53 ms. | 3 |
| `bench rename --flat --files 150000 --hosts 2 --stores 1 --round-trip 2ms` at `689bcd1` | 13,900 to 16,500 files/s | 50,000, for 3 million in 60 s: **missed** |
| `bench intake --hosts 400 --rate 10000 --duration 6s --stores 1 --round-trip 2ms` at `689bcd1` | 3,200 to 4,500 claims/s. A PUT is listed with p99 0.61 to 0.94 s. [One shard is the limit](../decisions/intake-directory.md). | 15,000/s: **missed** |
| `bench claims --hosts 32 --sparse --size-divisor 1 --duration 10s`, `--load 0.005` and `0.02`, at `c07ada0` | All six runs were void. None was within the limits, and none had a violation or a failed operation. [The disk allows about 0.027x](../decisions/unshrunk-sizes.md). | 70% of the disk's limit: **missed** |

