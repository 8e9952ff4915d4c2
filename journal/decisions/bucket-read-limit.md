# One limit for all bucket reads

## Problem

See [the bug](../bugs/checks-starved-the-imports.md). Reads never backed off, so a store that limits them gave each kind
a share in proportion to its attempts, and lookups had the most.

## Decision

Nothing is limited until 8 reads in 250 ms are throttled, or 8 HEADs take over 200 ms. The reads below the common prefix of
those keys then need a permit. Top-level prefixes are hashed onto 16 limiters, and reserved keys never wait.

| Priority | Sent while the total rate is below | Reserved | Concurrency while over 25% are slow |
|---|---|---|---|
| Imports and exports | 1.5 times the accepted rate | | Their worker pools |
| Lookups and downloads | 1.2 times | 25% | 256 |
| Checks and scans | 0.9 times | 2% | 32 |

The accepted rate is measured in each interval with over 5% refusals, and grows a hundredfold within 4 s without any. Each
priority also gets 20 reads/s. A factor above 1 does two things: refusals that no rate prevents do not drive the rate to
its floor, and a gateway with imports wins against one that has only lookups. Its price is that a saturated prefix keeps
refusing 17 to 33% of all requests, also those of object clients. Checks alone stay below the limit.

## Options

| Option | Result |
|---|---|
| The `Throttle` of exports | Not built. It backs off below the accepted rate, and 6% of random refusals had held it at 6 requests/s |
| A limit on concurrency alone | Not built. One request at a time is hundreds a second if a refusal takes milliseconds |
| Strict priority | Not built. The backlog of a long outage would fail every lookup until it had drained |
| The concurrency bounds for as long as any 8 HEADs in 250 ms are slow | Built, and wrong. At 1x on separate machines there always are such outliers. Checks were held at about 550/s per gateway, their delay grew to 40 s, and a final comparison took 84 s instead of 54 s. The bounds now need a slow quarter, and double with each other interval |

## Measured

A prefix of 2,000 reads/s, 1,500 `stat`/s and 450 PUT/s, 3 gateways on 4 shared cores. The tester measured the former build.

| Fault | Before, 75 to 100 s after it | After, one run each |
|---|---|---|
| Feed stalled for 35 s | 23 to 60 `stat`/s, over 20,000 reads/s | 1,500 `stat`/s, 1,343 reads/s |
| Bucket disconnected for 35 s | The same | 1,460 `stat`/s from 30 s after it. In a run beside other tests, 742 to 1,699 until 80 s after it |
| Feed stalled for 6 minutes, with 181,000 events | Not run | About 550 `stat`/s during it, under 200 for 35 s after it, then 1,500. No call failed in the last 75 s |
| One gateway cut off for 30 s | The same | Never below 1,480 `stat`/s |

These builds also had the new schedule of lost checks, and all but the first the cheaper imports of old events. None was
measured alone on the real system. In the simulation of `read_limit_test.go`, 650 readers against 1,000 reads/s get under
700 refusals a second instead of 42,000.

## Not covered

A prefix that accepts nothing [needed a further rule](../bugs/throttled-prefix-occupied-all-workers.md).
Two throttled prefixes below one top-level prefix slow everything below their common parent.
