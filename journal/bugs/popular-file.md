# Opens of a popular file starved, and a read waited twice

## Opens

**Problem.** 64 processes on one host opened one file at a round trip of 2 ms, and the slowest open took up to 13.4 s. Each open of a file in use gets a new node. The kernel then drops the entry and
repeats the lookup, one at a time for each name. Each waiter revalidates the result, gets another node, and starts again. Every step took a round trip.

**Fix.** The lookups of one read-only open share the gateway's first answer, so the serialized step is local. The mount cannot tell a revalidation from a first lookup, and so cannot know that the same
call continues. It reuses an answer only for the same thread, name and arguments, only if the caller may read the file, and only until its OPEN. No other result can end that call.

| Build | Opens/s | Median | p99 | Slowest |
|---|---|---|---|---|
| af914e5 | 286, 308, 289 | 16, 14, 15 ms | 1.92, 1.71, 1.87 s | 4.17, 4.16, 3.81 s |
| With the fix | 696, 778, 669 | 27, 24, 27 ms | 0.87, 0.76, 0.92 s | 2.06, 2.07, 2.46 s |

The runs alternated, on 4 cores of a loaded machine. An earlier run of the fix beside other tests had 503 opens/s and 2.88 s.

**Open.** The kernel still wakes the waiters in no order, so no bound holds. Only one node for all readers avoids that, as with shared opens. A mount that is not root cannot read the call, and gains nothing.

## Reads

The kernel hides the error of a read-ahead, and requests the needed page again. Each request got a full timeout: 9.0 s for `--timeout=4s`. A one-page READ of the same thread within the range that has just timed out
now gets that error at once, and the read fails after 4.5 s. The open of a small file still waits one timeout for its bytes, and then succeeds.
