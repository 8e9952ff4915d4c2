# The Go runtime of gateways and store nodes

## Problem

A system-wide `perf` profile at 0.15x with 400 mounts had no hot function. In the gateways, `runtime.schedule` was 19% and
futex calls 11%, partly overlapping; allocation was 10%. The store nodes looked the same. Each used under 2 cores but had
32 processors, so every hand-off between goroutines woke another thread, and on this VM waking an idle core is expensive.

## Options

`bench claims --hosts 400 --sparse --duration 12s` on an idle 32-core VM, one run each. The settings also applied to the generator.

| Load | Settings | Gateway cores | Store cores | Stat p99, ms | Peak gateway memory, MiB |
|---|---|---|---|---|---|
| 0.2 | Go's defaults | 7.5 | 7.2 | 37 | 558 |
| 0.2 | `GOMAXPROCS=6 GOGC=200` | 6.4 | 5.9 | 7.6 | 670 |
| 0.3 | Go's defaults | 8.3 | 7.2 | 32 | 597 |
| 0.3 | `GOMAXPROCS=6 GOGC=200` | 7.6 | 6.6 | 34 | 773 |

The gain is 9 to 17% of node CPU. The two settings were not measured separately, and the mounts, whose settings did not change,
also used 15% less in the second run, so part of that row is noise.

## Decision

A fixed count would cap a node that has a machine to itself. `governor.StartForNode` starts with 4 processors and keeps the
recent peak at 60% of the count. Each change stops the world, so the count falls slowly. `GOMAXPROCS` or `GOGC` in the environment turns it off.

The first version never let `GOGC` fall below 100. A gateway with full caches then reached 1.0 to 1.4 GB, because the content cache
is on the heap and doubles with it. The heap may now grow by about 224 MiB between collections.
