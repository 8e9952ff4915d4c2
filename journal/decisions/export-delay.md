# The export delay

Each export is a billed request and a stored version. Waiting after a save lets later saves, a rename or an unlink share one write.
The wait counts against the limit of 1 s at p99 until the bucket shows a save.

## Measurement

`duplexfs bench claims --hosts 4 --sparse --load 0.05 --object-load 0.005 --duration 12s --gateway-arg=--export-delay=D`, with seeds
1 to 3, alternating the delays. 3 gateways and 3 store nodes ran on tmpfs, on a 32-core machine that other jobs overloaded, so the
latencies are upper bounds. The request counts do not depend on that.

| Delay | Bucket writes per save | Save to bucket, p50 (ms) | p99 (ms) |
|---|---|---|---|
| 0 | 1.73 to 1.81 | 13 to 21 | 28 to 119 |
| **250 ms** | 1.24 to 1.28 | 279 to 285 | 315 to 856 |
| 750 ms | 0.97 to 1.02 | 799 to 807 | 856 to 934 |
| 5 s | not comparable | 5,177 to 5,276 | 5,505 to 5,800 |

The ratio exceeds 1 because renames and unlinks write too. At 5 s the run reported 0.29 to 0.37, but many writes fell after its end.

## Decision

250 ms saves 29% of the writes, and leaves 700 ms for a real store's latency and for load. 750 ms saves a further 20% but leaves
almost nothing. The delay counts from the first unexported save, so a file that is saved continuously still converges. Strict mode
and `duplexfs sync` skip it.

## What failed

With one delay for everything, vim's empty `.swx` probe file reached the bucket whenever a loaded machine took more than 250 ms to
unlink it. A new empty file now waits 10 s.
