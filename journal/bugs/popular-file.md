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
`TestKnownBugOpensOfAPopularFileRepeatTheirLookups` counted 18 to 20 lookups for each open of 32 processes.

**A queue in the mount failed.** It answered the lookups of one open of a name at a time, in order, and released all
after 5 ms without progress. 64 processes opened one file for 6 s, on four cores of a loaded machine.

| Round trip | Build | Opens/s | Slowest | Opens/s of 8 processes |
|---|---|---|---|---|
| 0 | Without | 927, 1,166, 1,172 | 0.80, 0.89, 0.75 s | 2,951, 2,837, 3,011 |
| 0 | All lookups wait | 1,056 | 0.22 s | 1,029 |
| 0 | Only a call's first lookup waits | 1,321, 2,749 | 0.30, 0.18 s | 1,299, 2,342 |
| 2 ms | Without | 402, 686, 659 | 2.33, 1.85, 1.46 s | 544, 728, 633 |
| 2 ms | All lookups wait | 421 | 0.81 s | 494 |
| 2 ms | Only a call's first lookup waits | 582, 489 | 2.73, 2.55 s | 627, 683 |

The likely cause is that a waiting lookup is often the one for which the kernel blocks all others, and the mount cannot
tell it from a revalidation. The common case of few processes lost up to two thirds of its rate, so the queue was removed.

## Reads

The kernel hides the error of a read-ahead, and requests the needed page again. Each request got a full timeout: 9.0 s for `--timeout=4s`. A one-page READ of the same thread within the range that has just timed out
now gets that error at once, and the read fails after 4.5 s. The open of a small file still waits one timeout for its bytes, and then succeeds.
