# Late healing below evicted directories

`duplexfs verify --seed 4101 --gateways 3 --idle-time 0s --duration 45s` has a state limit of 1 KiB and loses all
events for 21 s. In 3 of 7 runs, on 4 cores of a machine with a load of 50 to 200, up to four such PUTs were not on the
mounts 60 s after the last fault. The objects were in the bucket. One of those runs used the earlier build 36d97cb7.
A run with a limit of 140 s converged in 134 s.

Without the fix, 3 of the first 77 of another 100 seeds failed in the same way (41032, 41034, 41112), all with that limit.

## Cause

One of two further runs, which logged each check of a listing, failed for three keys in the same way:

| Seconds after the load | Event |
|---|---|
| 16 | The first comparison lists `d1/`. It queues no check of `d1/a/`, the directory of the lost key |
| 16 to 56 | The import of another key creates `d1/a/`, which counts as listed. The scan does not compare it |
| 56 | The check of `d1/` descends only into prefixes without a directory, so it omits `d1/a/` |
| 60 | The last comparison lists `d1/a/`. Its check, which the shutdown starts early, imports the key |

The second row is inferred for two of the keys; the log has that import for the third. No check of a listing was late.
So a subdirectory that appeared between a listing and its check needed another 40 s, because the scan omits an evicted
directory. That takes a limit which evicts a directory within seconds of its creation.

## Fix

The check of a listing also compares the listed subdirectories that have changed in the last 55 s and are evicted. If
none is evicted, that costs another pass over the entries, up to 256 queries, and no bucket request. Clock skew only
changes which subdirectories get this early check. `TestListingHealsALostEventInAnEvictedSubdirectoryThatAppearsAfterIt`
covers it.

Five runs then converged in 12, 20, 42, 44 and 54 s. They had 14,000 to 21,000 operations and the failed ones 25,000
to 61,000, so they are weak evidence.

| Option | Result |
|---|---|
| Check an evicted directory as soon as it is listed | Not built. It doubles the requests of a cold listing |
| Compare every recently changed subdirectory | Not built. Up to 256 more listings for each check of a busy parent |

## Open

- `verify` counts 60 s from the end of the load, and the contract from the listing. A first listing over 20 s late
  still fails it. The logged failure listed after 16 s, probably because a probe's export waited for an unknown
  outcome; two earlier runs listed within 1 s. The checker is unchanged.
- A subdirectory that is resident at the check and evicted before the next scan needs a listing of its own.

## A failed import

The check of a listing did not repeat a failed import, so in an evicted directory that key waited for the next listing. The check
now finishes its other keys and is queued again (`TestCheckWhoseImportFailsContinuesAndIsRepeated`).
