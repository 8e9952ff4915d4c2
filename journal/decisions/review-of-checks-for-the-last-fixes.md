# Review of the checks that changed with the last fixes

## Method

A reviewer who wrote none of the changes compared the changed tests, models and checkers of `36d97cb7..ce595dfc` with the
contract. Nine commits that only move, merge or wrap files were not read. A verdict rests on reading unless it names a run.

Of 1,823 test, fuzz and benchmark functions, five names are gone. One was renamed, one was replaced by the NFS exerciser,
and three known bugs became tests of their fixes. No skip or build constraint was added.

No changed assertion accepts the loss of a saved write.

## Weaker, and restored

| Check | What it had lost | Repair | Runs |
|---|---|---|---|
| The engine's explorer, 4a1a3063 | Every gateway remembered each answered upload forever, so no schedule identified such a write of an intent by a listing. A restarted gateway does | `checkRandomSchedules` and `checkAllSchedules` also run with `forgetsVersions`. That doubles their time, to about 45 CPU minutes | All pass once. No negative control |
| The same, 73132519 | No late or repeated event of an imported version reached the engine | The same setting | The same |
| `TestWriterDoesNotContinueOnARevisionOfAnotherHost` and `TestChangedFileContinuesOnlyUnderALock`, 23efd075 | With a stored snapshot they accept another correct outcome, and could pass without ever reaching their `EIO` | They check that outcome, and repeat until they reach `EIO` | 5 of 5 pass. No negative control |
| `TestKernelLooksUpADirectoryOnlyOncePerLease`, f8cd39ef | It took its expectation from the product's `MayTraceCallers` | With `CAP_SYS_PTRACE` it requires the cache | 5 of 5 pass. With that function always false the former test passes, and this one fails |
| `TestScanHealsLostEventsWithoutACheckOfEachFile`, ff13ac7f | Its first bound became stricter, but none followed the second scan | The former bound follows it again | 5 of 5 pass. No negative control |

## Still weaker

| Check | Change | Why it stays |
|---|---|---|
| Differential model, 49817d18 | It does not decide the advance of a dirty handle across a save that has undone an extension | The contract does not say whether that save's range is disjoint. The invariants still apply. Over 60 seeds the model rejects 375 of 5,187 calls, with and without the change |

## Following a rule

| Check | Rule |
|---|---|
| `verify`, a9146ac6 | A save is retained only below a file that was created before it. The checker requires that the renamed file is newer, and that the save can have followed the backup's rename. A new case shows that it still reports the other order |
| Differential model, 2fd0430b | A write under `O_SYNC` is a save. The model still decides the call, and the product had to change for it in 4506a57e |
| `TestNewClusterHasThePermissionsOfAnArchivedObject`, 6c48201c | [A PUT directly after a delete](../bugs/put-directly-after-delete.md) stays private. That order has its own test |
| `TestMinorityOfZonesHoldsNoQuorum`, 9355f8c7 | Up to 7 nodes its assertion could not fail, since `FindCriticalZones` returned nil. A table now tests those sizes |
| `TestMoveThatAnEarlierVersionBeganIsFinished`, 972ee6a1 | A new test. It exempts the mode of one file in one archive, whose release had stored the default mode. It had exempted that file in all |
| The claims report, 77c4a561 | `cache_hit_rate` now comes from the gateways' counters, and cannot be compared with earlier runs. No limit uses it, and `bucket_gets_per_read` has the store's count |

## As strict or stricter

| Commit | Check |
|---|---|
| ff13ac7f, a16b9c41 | The differential model decides a reopen under a lock, and an `fsync` beside an unlocked edit |
| ff13ac7f | A cold read repeats a request only as a hedge. A killed takeover allows two error numbers, not any |
| d3c53394, 42f3e750 | The explorer's permissions are additions. Its oracle is unchanged |
| 5a848e3b, 6633f672 | The NFS exerciser has the former test's operations, 1,000 instead of 300, and compares the mount and the bucket |
| ee80a1b7 | The delayed CLOSE is also tested through a hard link and at a new leader |
| 0fc2b241 | The reference lock now outlasts the other holders' leases. The assertions are the same |
| 68979b93 | The old path of a directory must fail for eight calls, not one |
| 07c97124 | A page of two names keeps the former assertion, and one of one name is added |
| d624406f, 520a4495, ce6c344c | A fixture, a name and a signature |
| 46dc2fb2 | The NFS benchmark still compares every byte |
| 6d10cd37, bf5633df | The benchmarks report their conditions. No limit changed |
| a5d0e564, f8cd39ef, b634815f | Three known bugs are now required to be absent |
