# The benchmark pins hosts by default

**Problem.** 400 mounts and their callers share one virtual machine, where waking a thread on another core is dear. In a loop of
`stat` on one mount, the socket write that woke the gateway was 43% of the mount's 104 µs, and three quarters of that was the
wake-up itself. An action has about 5 FUSE requests, each with two wake-ups. On separate machines nobody pays that 400 times.

## Options

One run each at 0.35x for 40 s, on 32 quiet cores with 400 mounts. Cells are µs per file call.

| Placement | Gateways | Mounts | Store | Generator | `stat` p99, ms |
|---|---|---|---|---|---|
| None | 315 | 380 | 160 | 163 | 6.9 |
| Each host on one of 14 cores | 279 | 246 | 145 | 111 | 7.7 |
| Each host on one of all 32, with a scheduler slice of 100 µs | 303 | 273 | 146 | 118 | 18.8 |

**The default is half of the cores,** if there are over 2 mounts per core. Fewer mounts can each need more than one core.
This is a gain of the benchmark, not of the product, and `--product-binary` gets the same placement.

`--isolate-hosts` also moves all other processes off those cores. A profile had shown runs of 2 to 5 ms by threads of the gateways
and the store there, about four times as much as the mounts' own collections. Four alternating pairs on 6 noisy cores, with one gateway:

| | Gateway, µs | `stat` p50, ms | p99, ms |
|---|---|---|---|
| Shared | 241, 271, 276, 299 | 1.3, 1.4, 1.5, 1.8 | 8.7, 11.1, 9.9, 19.8 |
| Isolated | 243, 215, 254, 243 | 2.1, 0.9, 1.1, 1.0 | 23.2, 7.6, 9.2, 7.0 |

On 32 cores at 0.45x without pacing, `stat` p99 was 10.4 ms with it, and 23 ms in a noisier run without. **It is the default wherever pinning is.**
Its price is that neither side can use the other's idle cores.

## What failed

- **Two of three pinned runs at 0.45x never recovered from a stall.** The limit of 256 running actions of a kind was global, and a worker
  runs the actions that have waited for it. A late core collected all admitted workers, and then ran the calls of every host. Each core now has its own queues.
- **A slice of 100 µs** (`sched_setattr`) for all processes was meant to shorten the wait behind long tasks. On 32 cores `stat` p99 was 8.4 ms unpinned
  and 10.0 on 14 cores, so no better. A slice of 200 µs for the mounts alone changed nothing beyond the noise on 6 cores.
- **A shorter slice for callers than for mounts** lets a caller preempt its mount at each reply, which saved the mount 3%. It would only tune the generator.
- **`SCHED_BATCH` for mounts:** 257 µs against 258.
