# The checker excused what the contract does not

- **Found by** a review that compared each exemption of `duplexfs verify` with the contract, after testers had found over 100 bugs that it had missed.

| Exemption | Now | Planted violation |
|---|---|---|
| Any error within 10 s of any gateway fault, and after one for old handles | An early error needs a killed mount, a host that was isolated for over half a lease, or a timeout of the same process | `TestErrorNeedsACauseThatTheContractNames` |
| Any call that reached the timeout | The cluster must not have been healthy for half of it, or for 10 s | The same |
| A lock counted until its last save, and not at all without one | It counts until its release, unless one of those causes applies to its host | `TestLockWithoutASaveIsHeldUnlessItsLeaseCanHaveExpired` |
| Saves for 8 s of a bucket outage, and all locks | 5 s for both | `TestNothingIsGrantedFiveSecondsIntoABucketOutage` |
| In trees any path was a copy, either side could lose, duplicates passed, and a retained copy always sufficed | Each write ends at most once, at a path that the renames can give it, also after a failure. The usual rules choose the loser and its kind of copy | `TestWriteInATreeEndsOnceWhereARenameCanHaveMovedIt` |
| Any PUT below a delete marker could be a conflict copy | A file program must have vacated the name before the PUT completed, or have moved it | The same |
| Eviction and imports from events by seed only, and no shared opens | Every run of the command has all three, and so has one test | |

The soak judges the errors of file calls by the same function.

## Starvation

A timeout on a loaded machine is no bug, and "the machine was loaded" would excuse everything. So the checker reads each process's time in the run queue from `schedstat`, and times a small
`fsync`. It discounts only that share of the time. A process that hangs, sleeps or spins adds nothing. In one run on 4 cores the median share was 0.62, at which a timeout of 3 s is excused and one
of 60 s is not. The machine-wide pressure files were not used, because they also count processors that the cluster does not use. A setup that fails is repeated only if this measurement explains it,
which replaces the last point of [an earlier entry](verify-start-on-a-starved-machine.md).

## Wrong alarms of the new rules

| Seed | Cause |
|---|---|
| 72002, 72003 | The copy of a name without an extension was not recognized. The exemption for trees had hidden that |
| 79813 | A file that was moved to a backup after an API delete rightly became a copy |
| 72006 | A PUT below a renamed directory's old prefix, whose event was lost, appeared 60 s after the load. Its time counts from a listing, is checked 40 s after that, and the first listing waited for the exports of the service probe. That wait was not recorded, so this is inferred. The checker now lists first, and reports when. Seed 62011 of [the upgrades](../decisions/rolling-upgrades.md) had the same symptom |

## Still tolerated

A killed writer's copy can be lost in a gateway fault. With `--cluster` the unknown faults excuse every error until 10 s after the load. A successful call can take up to 3 minutes.
