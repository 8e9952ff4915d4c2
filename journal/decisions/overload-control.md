# Overload control

## Problem

[The first gate](overload.md) missed inline lookups, opened only above 64 calls in progress, ignored background work, and was FIFO. With three gateways on one core, which carry about
4,200 file operations/s and their PUTs, 2.9 times that gave 1,117/s, and under 100/s within 8 s. There were 35 elections, and no recovery in the 12 s that followed.

Everything that collapses has one cause: goroutines wait hundreds of milliseconds for a processor. Leader leases lapse, directory leases arrive expired, and events time out and return.

## Design

Go has no priorities, so the only way to reserve CPU is to keep the run queue short. A probe calls `runtime.Gosched` every 10 ms while there is work. If that takes over 10 ms, the gate
admits a budget of estimated CPU time for each further pass, by weighted classes and equally among hosts. A longer queue thus lowers the rate by itself, and the budget only adapts the operating point.
An open gate costs a call two atomic loads.

| Choice | Reason |
|---|---|
| The probe omits the lateness of its timer | Other processes cause that too, and no limit here would shorten it. A machine that is merely busy leaves the gate open. |
| A timer closes the gate during a long pass | Otherwise a whole burst is admitted before the first probe returns |
| Calls wait instead of being refused | A host repeats a refused call. Refusal is only the bound on memory. |
| `AwaitLock` never waits, and holders have their own class | Each wait would be added to the cycle of a contended lock |
| A host's streak makes no command urgent while the gate limits | Every host then has a streak, and Raft rounds shrank to one command |
| Syncs over 30 ms cause no handover while the gate limits | Their duration includes two waits for a processor |
| `status` also reports waits for the export backlog | A flood of creates waited there for 22 s while the gate was calm, and `status` said healthy |
| The feed gets most of the CPU | If it falls 30 s behind, each lookup checks the bucket, and hosts lose more than they gained |

## Results

`bench overload --in-process-hosts 100 --stores 1 --sparse --documents 20000 --gateway-cores 1`, which bypasses FUSE. Other work shared all cores and the disk, with load averages of 80 to 300, and the same
run varied by a factor of 2. The first two rows alternated. No run had a violation, and no leader lapsed. Some had up to 8 transfers of leadership, and the last row 23; their cause was not traced, but log syncs of over 0.4 s occurred.

| Offered | Options | File operations/s | Events/s | Recovery, s |
|---|---|---|---|---|
| Just above capacity | `--load 0.03 --surge 2.5` | 3,398, 2,937 | 1,324, 1,128 | 6, none in 8 |
| 4 times the file load, the same PUTs | `--load 0.02 --surge 15 --object-surge 3.75` | 3,006, 3,438 | 1,311, 1,355 | none*, 5 |
| 3.2 times both | `--load 0.02 --surge 12` | 1,802 | 3,526 | 5 |
| 4.8 times both for 48 s, before the rule below | `--load 0.02 --surge 18` | 501, and 40 calls timed out | 2,493 | none in 32 |
| The same for 36 s, with it | | 893 | 2,276 | none in 24 |

\* `stat` p99 was between 32 and 141 ms from the fifth second on, and the limit is 100.

Against the 4,200/s that the gateways held for some seconds at a time, the second row has 72 and 82%. The slowest host had 66 to 86% of the mean. A gateway levelled off at 400 to 630 MiB.

**When the PUTs alone need more than all CPU, the targets are missed.** The feed goes stale, and its backlog keeps the gateway overloaded after the surge. Half of the received events timed out and returned.
The gate now receives none while 128 imports wait, which lowered that share to 38%. The rest was not traced. Each gateway knows only its own imports, and those of a batch start 0.4 s after its receipt.

Through 20 real mounts with the `s3` profile, `--load 0.015 --surge 14 --object-surge 3` offered 12,600 file operations/s and got 5,626, in one run. There was no election or failure, the slowest host had 96% of
the mean, and recovery took 9 s. The capacity of that setup was not measured.

That an open gate costs nothing was not measured: the noise was far above any such cost.

## When PUTs flood too

The same command at `520a4495`, whose imports acknowledge the events of versions that they have handled. These are
single runs on 4 cores of a machine with load averages of 250 to 1,400, and equal runs differed by a factor of 2. None had
a violation, a failed operation or a lapsed leader.

| Offered | Options | File operations/s | Events/s | Both | Recovery, s |
|---|---|---|---|---|---|
| Capacity | `--surge 3.5` | 4,099 | 1,352 | 5,451 | 1 |
| 4.3 times the file load | `--surge 15 --object-surge 3.5` | 3,879 | 1,317 | 5,196 | none in 12 |
| 3.4 times both, 18 s | `--surge 12` | 2,422 | 3,384 | 5,806 | 9 |
| The same for 36 s | `--surge 12 --duration 72s` | 976 | 3,436 | 4,412 | 10 |
| 5.1 times both, 45 s | `--surge 18 --duration 90s` | 1,411 | 4,462 | 5,873 | 15 |

File operations and events together stay above 80% of capacity, and the collapse above is gone. **File operations alone
get 24 to 59%**, because the flood's imports take the rest. The profile is flat, and no event is received twice.

A larger share for hosts does not reach 80% either, and leaves a backlog that outlasts the run:

| Weight of hosts, for 36 s at 3.4 times both | File operations/s | Worst import lag, s | Recovery, s |
|---|---|---|---|
| 1 (kept) | 976 | 32 | 10 |
| 4 | 1,779 | 35 | 23 |
| 12 | 1,696 | 54 | none in 24 |

## What failed

Single runs of `--load 0.02 --surge 12 --object-surge 3`, before the last four choices above.

| Variant | File operations/s | What it showed |
|---|---|---|
| Target 10 ms | 4,255, 4,054 | Chosen |
| Target 40 ms | 2,460 | Deeper batches did not pay |
| One processor for a confined gateway; targets 10, 40 and 100 ms | 1,439, 2,318, 1,480 | The gateways without a queue spent their third of the core on small rounds. With 100 ms there were 12 elections. |

The generator's limit of 256 actions for each kind turned an overload into a mix of mostly mutations, which halved the apparent goodput. A surge has one queue for all kinds.
