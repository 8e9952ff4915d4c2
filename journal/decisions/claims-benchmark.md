# Turning the claims workload into a program

The workload's definition leaves some things open. These are the choices, and what they do to the figures.

## Who writes the popular documents

With Zipf 1.1 over a million documents, the first one gets 12% of all draws. At load 1 that is 190 locked edits and 560
overwriting PUTs per second. On one key nearly every edit would conflict, yet only 0.1% of the saves should race with a PUT.
So rank modulo 3 decides whether a document is edited, overwritten or replaced, and the races are scheduled explicitly.
Both sides still read every document, so the three hottest reads are of documents that change many times a second.

Choosing the class by file name was rejected: whether the hottest document is edited would then depend on the seed.

One consequence: the hottest lock is held for a lock round trip, a read and a save. At 190 edits per second and load, that
must take under 5 ms at load 1 and under 1.3 ms at load 4, whatever the number of machines.

## Where new keys go

By Zipf, the hottest claim would gain 700,000 files in ten minutes and be listed 110 times a second. New keys therefore go
to uniformly chosen claims, apart from the tenth for the intake directory. `bench hot-spot --kind directory` has the other extreme.

## A bucket without a base layer

Uploading a million documents takes 33 GB with three replicas. The schedule is a pure function of the seed, so the generator
runs it once without I/O and uploads only what it will draw: about 26,000 documents for 30 s at load 0.1. The ranks still come
from a million, but the gateways hold fewer entries. Such runs are called sparse.

## Checking order without a log of every operation

Each write's sequence number is its start on a logical clock, and one array holds its end. Each document has, per side, the
latest start that the side has acknowledged or returned. A read is stale if it returns a write that ended before that. This
costs 4 bytes per write and a few atomic operations per read. A retried PUT never ends, because its first attempt may still land.

## What it found without any injected fault

| Symptom | Cause |
|---|---|
| `cp` of 1 GiB left 1.1 GB resident in the mount; 190 MB after the fix | Extents pointed into uploaded segments and kept their bytes reachable. |
| Under overload, reads returned a prefix of a document: 10 in a run with 4 hosts and 2,000 documents | The kernel's size of the node differed from the handle's. None in the same run after that was fixed. |
| Under overload, `open` returned `ENOENT` for a name that is only ever replaced by rename | The file was replaced again between the lookup and the open of the kernel's single `ESTALE` retry. |

The last two need many concurrent opens of one file on one host. `bench claims --hosts 4 --documents 2000 --load 0.4` shows them in seconds.

One alarm was the benchmark's own mistake. With lost events, `bad-feed` reported 21 missing files. A lost event is repaired
40 s after the first lookup of its name, but the final check counted from the end of the load, and its 128 workers reached
some names only after waiting for others. It now looks every name up first and retries in the background.

## The generator's own cost

It uses 160 to 220 µs of CPU per file operation. Two thirds of that is in the kernel: path walks, FUSE requests and the
wake-ups that they cause, which any application pays. The S3 client is 19% and the Go scheduler 18%.
Each kind of action has its own workers, so that
waiters for the hottest lock cannot occupy them all. On separate machines that lock saturated and its waiters took all edit
workers, so at most 16 edits of one document now run at once and the others wait in its queue.

## Injecting a round trip

A relay process in front of each gateway delays both directions. The kernel here has no `netem`, which also needs root. A delay inside `rpc` would charge its CPU to the
measured processes. The relay sleeps in the kernel, because a Go timer in an idle process can be 1 ms late. At `b7ba3c4`, `bench round-trips` gave 2.2 / 5.6 for `stat`,
14.3 for a locked edit and 6.8 for a contended cycle, close to the counts from separate machines.

## Starting actions on time

The guess was that Go's timers cause much of the 1.7 ms median of a `stat`. They do not: `start_delay` has a median of 0.12 ms at 0.2x and 0.35 ms at 0.012x.
Single runs at 0.2x with 100 mounts on a busy 32-core VM, with the gateways' CPU as the control:

| Generator | Start delay p50, ms | CPU per file operation, µs | Relative to the gateways |
|---|---|---|---|
| A dispatcher and a channel per kind of action | 0.12, 0.12 | 193, 178 | 0.42, 0.42 |
| Each worker gets its action early and sleeps in the kernel; `entersyscallblock` before each call | 0.13 | 195 | 0.43 |
| The same, and one processor kept busy so that `sysmon` backs off | 0.13 | 191 | 0.42 |
| `entersyscallblock` alone, with 4 processors | 0.18 | 174 | 0.38, but p99 of the delay 36 ms |
| The same with 2 processors | 1,368 | 183 | overloaded |
| `workqueue.Pool`, which reuses the warmest goroutine (kept, as less code) | 0.11 | 190 | 0.40 |

Half the generator's CPU is out of reach: 42% is the kernel's side of the file calls that the workload prescribes, and 17% is the S3 client.

## The final comparison

It took longer than the load. Every generator listed nearly every directory, and read each new file through a random mount, with 128 workers.
Now each directory belongs to one generator, which gets the others' expectations through the bucket; 64 neighbouring checks share a mount; and there are 512 workers.
The three were not measured apart. It still reads every new key. On separate machines at 1x, single runs:

| | Before | After |
|---|---|---|
| Final comparison | 46 s after 40 s of load | 23.5 s after 50 s |
| Preparation of a million documents | 85 s allowed, with the machines' start | 13 s |

That is 33,000 checks per second. Each new key costs a lookup, a GET and a later HEAD.
