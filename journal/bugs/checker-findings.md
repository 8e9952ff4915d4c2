# What the checker found

`duplexfs verify` and the tests in `test/` were written from the promises, before the first mount existed. This file lists each
defect that they found, and each mistake of the checker itself.

## Design

| Question | Options | Choice |
|---|---|---|
| How to detect a lost write on a key that both sides write | Hot keys only: some later write can always explain the loss. Linearizability: the two sides are not linearizable by design. | Hot keys use only writes that record the value that they read. All other kinds of write run in pairs on a new key, so the final state shows the outcome. |
| When a lock counts as held | Until unlock: a legal lease expiry looks like a violation. | Until the last successful `fsync` under it. Locked writes are also compare-and-swap steps, which catches a late write. |
| Where clients run | Goroutines: POSIX locks and fencing are per process, and a fork blocks on a descriptor of a paused mount. | One child process per client, with paths relative to a descriptor of the mount, so that a dead mount cannot look like an empty directory. |
| Clock jumps | `date -s` affects the machine. Time namespaces exclude the wall clock. A hook in product code misses libraries. | `go build -overlay` of the `time` package. |
| When a failed write can apply | At any time: hides a rename that outlives its lock. Until it returns: stricter than the promise. | Until the grant of the first lock that certainly followed the writer's. |
| SQLite with threads | The `sqlite3` shell has one thread. Python or a cgo driver needs packages on each machine. | `modernc.org/sqlite`, SQLite's C source translated to Go. It added 6.2 MB to the executable, and to each mount 0.5 ms of initialization, 0.4 to 0.5 MiB of private memory (of 8) and 3 MiB of shared pages. Only test builds link it now. |
| Settings that default runs never reached | Flags: nobody passed them, and 200 seeds missed a rename that outlives its lock. | The seed selects the gateway count, a short mount timeout and an idle time. |
| Handles that outlive reclamation | Rename at the start of the run: found nothing on `0700cb2`, probably because the final comparison showed every host the new name. | Rename again after the comparison, then wait. |
| Read leases of a few milliseconds | Random readers never list a directory and then open its files. | The `listing` workload. In 15 s it reported 100 violations of P4 on a build that does not wait for those leases. |

## Defects in the product

| Promise | Symptom | Found by | Cause |
|---|---|---|---|
| P4 | A read of a log ended before acknowledged records | 46 of 112 seeds; needs no fault | An invalidation during a `GETATTR` makes the kernel discard that reply and keep the old size. |
| P2 | A read of a log ended in 700 zero bytes | 2 of 112 seeds | The size grew while the cached last page kept its zero tail. |
| P4, P5 | A read of a locked file returned a revision older than one already read | 6 of 112 seeds | A stale plain read in the client. |
| P3 | A renamed file reappeared at its old path | seed 1093, graceful store restart | A 5xx reply was taken to mean that the write could no longer land. The gateway then imported its own export as foreign. |
| P7 | A save was accepted 10 s into a bucket outage | seeds 4, 17, 1073 | A restarted gateway assumed contact with the bucket for its first 5 s. |
| P6 | A losing handle's second save made a second conflict copy | `TestLosingHandleSavesToSameCopyUntilItLocks` | The first copy was made by the import, so the handle never learned of it. |
| P5 | A save under a byte-range lock became a conflict copy | seeds 11401 and 11407, mount timeout 2 s | The fetch after a merged save timed out, so the handle's next save conflicted with its own write. |
| P3 | An empty file stayed on the mounts, without a key | 8 of 20 seeds with a mount timeout of 1 or 2 s | A create that timed out but applied, or a new file whose upload failed, was removed only when the host's lease ended. |
| P4 | On strict mounts, a GET returned an older version than a locked read had | seed 3166 with `--strict` | A handle that advanced at a lock did not wait for the export. |
| P6 | A conflict copy landed in the root of the mount, outside its directory's permissions | `TestConflictCopyStaysInDirectoryThatObjectDeleteEmptied` | An API delete had removed the implicit directory. |
| P6 | A temporary file could replace a racing PUT without a copy | review of the caveats | Two wall-clock comparisons decided the race. |
| P6 | A temporary file from another directory replaced a racing PUT, without a copy | seeds 20086 and 30092 | The first fix cancelled constant skew, but not a clock that jumps back around the import. Ages now use the leader's boot clock, unless the leader has changed. |
| P6 | The same, without a clock fault | seed 30024; `TestTemporaryFileLosesToPutAfterItsHostWasFenced` | A file counted as temporary only under the lease that created it, and that lease expired before the rename. |
| leak | An open file that was unlinked minutes before its close reached the bucket as a conflict copy | a one-off test that kept handles open for 17 minutes | Once the forwarding record was reclaimed, an unlink looked like an API delete. |
| availability | Panic in an election after power loss | seeds 2, 12 | The log returned no entries while replay lagged. |
| availability | A restarting gateway exited with "the store does not enforce If-Match" | 3 of 112 seeds | The probe took an injected 409 for a verdict on the condition. |
| availability | Panic in Pebble's blob writer | the machine's real disk filled during three runs | Pebble dereferences nil after a write error on a blob file. |
| availability | `open` and `rename` failed with `EACCES` | seed 5, store clock 22 hours off | A 403 for clock skew was treated as permanent. |
| P3 | An empty file stayed on the mounts after its upload timed out | seed 18, after the redesign of handles | A failed handle needed no save, so its last close did not give up the created name. |
| P6 | A temporary file from another directory caused a conflict copy without a race | seeds 19, 23 and 31, after the change to logical time | Two boot clocks were compared at the rename, so their 10% tolerance grew with the file's age. They are now sampled at the creation. |
| P6 | The same, 2 to 7 s after a gateway restarted | seeds 20005, 20031 and 21057 | The comparison gave up after any change of a shard's leader. |
| P7 | A save was accepted 8 to 11 s into a bucket outage | seeds 20038 and 21074 | A gateway did not count its own pause as time without contact. |
| P4 | On strict mounts, a GET returned an older version than an `open` had | seed 103 with `--strict` | The `open` stopped waiting for the export when a rename replaced its file. |
| P4, P5 | After a pause, a read under a lock returned a revision that later holders had replaced | seed 42534; `TestReadUnderLockThatItsShardExpiredFails` | The file's shard had expired the lock, but the lease's home still renewed the lease. Only mutations checked the lock's own deadline. |
| availability | `rename` or `stat` of a directory that another host had moved to a new parent failed with `ESTALE` | `du` during a run; `TestHostsTakeTurnsToMoveOneDirectory` | The kernel moves its entry only if it gets the mount's rename lock without waiting. The mount now prunes the old entry first. **Not fixed** where an open directory, a working directory or a cached absent name pins it: 50 of 100 such lookups failed beside a loop of renames. That needs a second node id for one directory. |

## Mistakes of the checker

Each was a report on a history that the promises permit.

| Report | Why it was wrong | Change |
|---|---|---|
| A rename back failed with `ENOTEMPTY` | A PUT that is not yet imported may keep the old name alive. | A tree is renamed back only after all its PUTs are visible. |
| An overwritten PUT survived a directory rename | It may stay under the old prefix while the next PUT goes to the new one. | Only replaced file-side writes must vanish. |
| A failed sidecar rename was not linearizable | The export of its temporary file was taken as proof that the rename happened. | Only versions of the target key count. |
| A save was accepted during a bucket outage | A store node that was down when the outage began did not get the rule, and served the gateways. In seed 10013 the save's own `open`, which checks the bucket, took 67 ms. | At first such an outage was not checked. It now counts from when the store fault has ended and every node has the rule. |
| The cluster never recovered (seed 11500) | The bucket outage stayed in force, probably because a timed-out request to set it applied after the one that cleared it. | Faults are cleared repeatedly at the end. |
| SQLite found the database corrupt on a fenced host (seed 13) | SQLite turns `EIO` from `pread` into `SQLITE_CORRUPT`. Every stored version was intact. | At first the report was ignored within 10 s of most faults. See "Review of the allowances". |
| A killed mount did not start again (seed 45) | With a timeout of 3 s it exits while the gateways are down. | The injector retries, as a service manager does. |
| On strict mounts the database's first version was empty | SQLite unlocks a new file before it writes, and an unlock saves. | That one version may be empty. |
| A PUT was kept twice (seed 21009) | The second path was the program's own backup, which its failed save had not removed. | That backup is not counted. |
| `ENOTCONN` without a fault (seeds 40208, 40209 and 48803) | The mount had been killed over 10 s earlier, and a client that had been waiting still had its descriptor of the root. | Any earlier kill of that mount explains this errno. |

Ten runs hung in the fault injector, which waited for every thread of a paused mount to stop. A thread inside a kernel notification
cannot stop while the request that it waits for is unanswered.

The default mount timeout of 60 s outlasts every fault, so default runs never reach the code that handles a timeout.
`--mount-arg=--timeout=2s` found three defects in its first 14 runs.

The first run without `fsync` never ended: all gateways detected lost writes and stopped for good, and each client call took the
full timeout. The wait for clients is now bounded.

The check of P3 was too lenient at first. A comparison of all files took up to 25 s on loaded machines, and a run passed if the first
one after 60 s found nothing. The service probe also reattached only one remounted host per comparison, which looked like 50 s of export
lag. The probe now runs first, only differing paths are polled, and the passing comparison must start within 60 s.

## Reviews of changed fault tests

| Test | Change | Verdict |
|---|---|---|
| `verifyReplicas` in `internal/cluster/replication` | It counted replicas before a removed one was deleted. It now waits for the deletion. | At least as strict about data: each target node, not any three nodes, must have every acknowledged record and no refused one. An empty replica left on another node would pass. |
| `TestObjectsAndEventsSurviveRestartWithoutOneNode` | It vouches for the two restarted nodes. | As strict: the same faults and assertions. A restarted replica now waits for a missing peer by design. |
| `checkVisibilityOfUnsavedBytes` | An unsaved extension without `O_APPEND` must be invisible. | As strict. The earlier expectation permitted a mix of two writes. |
| `TestPausedLockHolderIsFenced`, `TestObjectCopyOfExportedFileIsImported`, `TestAlternatingWritesLeaveNoConflictCopy` | The PUT waits until the window after the save has passed. The last test writes from a process that has not read the file. | As strict: the earlier sequences now must leave a conflict copy. |
| The oracle of the engine simulation | It knows the new conflict rules and late writes. | Stricter about loss. It permits a late write to show an older version until its repair. |
| `TestNewFileIsWithdrawnAfterItsUploadFails` | It became two tests: a repeated `fsync` saves the whole file, and a failed `write` withdraws it. | Stricter. |
| `record-locks.py` | It replaces the two tests of `--process-wide-locks`. | Stricter: three concurrent hosts, three kinds of access, and no option. |
| `stamp_test.go` | It draws clock rates and elections as well as wall clocks. | Stricter. |
| `TestImportedSubtreeNeedsNoListing` | A scan of one key's history no longer counts as a listing. | Narrower: that change left such scans unbounded in this test. |
| `devcluster.RestartAll` | It waits until every node is healthy. | As strict: no fault or limit changed. |
| `checkUnlinkedFileStaysUsable` | The writer's own host unlinks the file. | As strict. An unlink by another host must now leave a conflict copy, which the checker requires. |
| `TestWrittenBytesSurviveTheDeletionOfTheirBase` | It opens with `O_WRONLY`, because `O_RDWR` now fetches a small base. | As strict about a lost base, but that change dropped the `O_RDWR` case. |
| `TestUploadThatSpansAnExportKeepsBothBodies` | On a store that ranks uploads by completion, the upload has 12 MiB and the save must become a copy. | Stricter there, and unchanged on the simulated store. |
| `TestConcurrencyLimitIsPerHost` | A call that returns shows that the server has read the blocked ones. | Stricter: the count can no longer pass on its way to a higher one. |
| `TestImportedSubtreeNeedsNoListing` | At most one scan of a key's history. | As strict as it can be. The one scan is for a listed key's permissions. |
| `TestHandlesMatchModel` | A handle always reads an extension, and a truncation that is older than the saved bytes is dropped. | The second follows the conflict rule. The first dropped the write over an unread extension, which `TestWriteBuildsOnlyOnAnExtensionThatWasRead` now covers. |
| The invariants of the differential test | Another thread's use ends a thread's view of its own writes, and a truncation can apply with the next write. | Both need an advance of the handle, so they now hold only after a lock call that follows its open. |
| The model of the differential test | Three cases are omitted or may lag. | The rules leave them open, and the invariants still cover the omitted programs. |
| `acquireExpiredLocks`, and the model of lock handovers | A bound of 12 s, and one more kind of step. | Stricter. |
| The corrections of the checker, above | | Each accepts only histories that the promises permit, except the two below. |

## Review of the allowances

| Allowance or gap | Problem | Now |
|---|---|---|
| `SQLITE_CORRUPT` within 10 s of a fault | With mixed faults that is nearly the whole run. | A hook on SQLite's `pread` records `EIO` for each thread. Any other report of corruption is a violation. |
| A needless copy of a temporary file from another directory, during a gateway fault | It also covered PUTs whose order the gateways can prove. | Only if the writer's host had not read the PUT, and no host had 12 s earlier. No message then links the two events, so the system cannot tell and must keep both. |
| The write of a host without locks, and a killed writer's copy, within 10 s of any fault | Skipped in most mixed runs. | Faults of the store and of other hosts explain only a call that reached the mount's timeout. |
| Any error of a file operation | `ENOENT` for an existing file, `SIGBUS` and `EIO` without a fault all passed. | Violations. |
| Part of a new file before its first save | Accepted on every host. | Only on the writer's. |
| `stat`, `readdir`, absent names, modes and exclusive creation | Never compared, although they have the most caches. | The `metadata` workload. |
| Reads more than 60 s stale | No feed fault lasted that long, and writers refreshed the shared files. | `feed-outage` and the `imported` workload. |
| A lock with a standing queue, a killed waiter, a save by downgrade, a move of thousands of keys | Not reached. | `contended`, `locked` and `large-tree`. |

## Soak

20 minutes at 1,200 file operations and 75 PUTs a second, with 106 faults, on `ee98c2a`: no violation and no difference. A gateway's
goroutines rose from 277 to 1,695 and stayed. They were idle workers: each pool kept as many as a backlog had ever needed. A pool now ends
those that stay unused for 10 s. That run passed, because the rise came in its first quarter, so goroutines now count from the start.

The same load for 30 minutes with 166 faults, on `27125f1`, with caches of 32 MiB, on a shared machine: no violation, and no difference
among 146,615 files. 200 operations failed; the ten that were logged were on hosts that a pause had fenced. Minimum of each eighth of the run:

| Resource | Gateway | Mount |
|---|---|---|
| Goroutines | 161, 172, 184, 174, 161, 217, 189, 191 | 32, 31, 33, 34, 37, 36, 39, 40 |
| File descriptors | 53, 69, 72, 72, 68, 70, 78, 78 | 19, 21, 20, 21, 22, 22, 22, 22 |
| Go heap, MiB | 91, 80, 75, 80, 106, 90, 103, 114 | 10, 26, 39, 50, 51, 53, 55, 56 |
| Resident, MiB | 245, 394, 388, 392, 451, 422, 469, 489 | 65, 89, 104, 120, 121, 123, 128, 129 |
| Disk, MiB | 24, 104, 125, 135, 141, 149, 155, 163 | |

All are within the tolerances. A gateway's resident memory had not levelled off.

A third run of 30 minutes, on `d4d23ab` with 155 faults, had no violation and no difference either. Its gateway was flat from the second eighth:
354 to 463 MiB resident, 88 to 116 MiB of heap, and 173 to 250 goroutines. Heap profiles 10 minutes apart showed no growing allocation.
Other work overloaded the machine during that run, and 13,595 operations failed. The logged ones were actions that started over 30 s
late, and calls on fenced hosts.

## What 200 clean seeds missed

The earlier checker passed `0700cb2`. Each row is the first and only run of the stricter one with `--binary` of that commit and
`--gateways 3`, except that the idle workload needed the change above.

| Defect | Flags | Result |
|---|---|---|
| A failed rename overwrites the next lock holder's save | `--seed 3 --workloads locked --faults gateway-cut-link --fault-interval 3s` | 1 of P5, 1 of P1. The rename applied 12 s after its lock had passed on. |
| An old disk votes | `--seed 1 --faults gateway-old-majority --fault-interval 3s --duration 30s` | 50 of P1, 10 of P4, 7 of P5. One gateway then panicked at each start. |
| A gateway is healthy before its chunks are rebuilt | `--seed 1 --faults gateway-rolling-wipe --fault-interval 3s --duration 30s` | P1: saved files read as `EIO`. |
| Two exclusive holders after a rename is forgotten | `--seed 1 --workloads idle --faults none --duration 1s --idle-time 5m --stores 1` | 6 of P5, 3 of P4, 3 of P1 |
| Wrong answers to programs | `--seed 1 --faults none --duration 15s --convergence-timeout 10s` | A corrupt database with lost rows, lost updates in all 3 indexed records, 7 mixed reads beside `mmap` writers, 58 killed writers published, and 62 other writes dropped in races |

The second and third rows ran before the workloads of the last row existed.

## After the two temporary-file fixes

The campaign of 252 seeds had 3 violations of P6. With both fixes, at `afaa87b`, the 200 new seeds from 50000 had none, in 2,897,463
operations. At the earlier rate, 200 seeds would pass by chance about one time in ten, so the regression tests are the stronger evidence.

## Campaigns with the stricter checker

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| `59373f2` | 90 from 20000, and 96 from 21000 with a round trip of 2 ms or `--strict` | 12 | The first five rows below. 14 more seeds were spoiled or cut off by mistakes in running them. |
| `bbc92b9` | 100 from 22000, with 2 ms | 0 | |
| `b523906` | 100 from 23000; 39 with `--workloads locked,mmap --fault-interval 3s` | 0; 1 | The last row |
| `e21886d` | 100 from 30000; 100 from 31000 with 2 ms; 25 from 33000 with `--strict`; 50 runs with `--workloads locked,mmap`, 26188 among them | 0 | |

| Seeds | Finding | Fix |
|---|---|---|
| 20045, 20046, 21092 | A `close` waited through the expiry that took its `O_EXCL` name, found nothing left to save, and returned 0. The program renamed the empty file over the document. | The failure is read again after the wait. |
| 20038, 21074 | A gateway that was paused at the start of a bucket outage accepted saves afterwards. | The pause counts as time without contact. |
| 20005, 20031, 21009, 21057 | The backup workload got a wrong or a second conflict copy. | A former leader's clock still orders writes. 21009 was not diagnosed by itself, and has not recurred. |
| 21001, 21002 | A strict open stopped waiting for its export when the file was replaced. | It then waits for the name. |
| 21054 | A SQLite database stayed locked after lock calls had timed out. | An unlock continues in the background, and an acquisition is undone. |
| 26188 | A host's clock jumped back 32 hours, so TLS refused a reconnection. Its queued `flock` failed with `EACCES`, and by inference the lock was then granted to nobody. | A refusal that depends on a clock is retried. |

At `c07ada0`, 318 runs from seed 41000 made 6,761,980 operations under 4,940 faults. Ten failed.

| Seeds | Finding | Fix |
|---|---|---|
| 41025, 41067, 41092, 42057, 42066, 43053, 43062 | The checker recorded the failed `open` of a lock file with a duration of 0. In each case the client's previous operation had ended more than a mount timeout earlier. | The record starts before the call. |
| 41092 | A bucket outage was also in force for 140 s without a record, while the injector waited for a fault of another domain. | That wait is recorded as a partition. |
| 43052 | A write rightly failed under a lock that had expired over 20 s earlier, during a strict save. In a second run a `flock` did so after a strict `open`. | Faults count from the open of the handle. |
| 42096 | `ESTALE` from `stat` of a moved directory. | The pruning above, which that build lacked. Its remaining cases can still fail a run. |
| 42006 | P6: a save that raced with a slow PUT is only a noncurrent version. The store's clock jumped 6 s between the two, and the event was lost. | **Not fixed**; see [races.md](../decisions/races.md). |

Those 318 runs by campaign:

| Runs | Operations | Writes | Faults | Result |
|---|---|---|---|---|
| `--seed 41000 --runs 100` | 2,486,380 | 584,639 | 1,500 | 3 false reports. 1 undecidable copy. |
| `--seed 42000 --runs 100 --round-trip 2ms` | 2,035,411 | 468,110 | 1,467 | **1 violation of P6** after a jump of the store's clock, and **1 `ESTALE`**. 2 false reports. 1 undecidable copy. |
| 20 runs of `--strict` | 251,833 | 65,914 | 290 | 3 false reports. 1 undecidable copy. |
| 50 runs of `--workloads contended,locked,mmap,metadata --round-trip 2ms --fault-interval 3s` | 674,366 | 93,037 | 1,194 | No violation |
| 10 runs of `--workloads large-tree` | 114,092 | 55,734 | 143 | No violation |
| 10 runs of `gateway-kill` | 285,706 | 82,420 | 42 | No violation and no failed operation. Longest save 3.4 s. 2 undecidable copies. |
| 8 runs of `gateway-destroy`, 5 gateways | 242,285 | 69,261 | 2 gateways each | No violation and no failed operation. Longest save 3.3 s. |
| 20 other runs | 671,907 | 133,691 | 296 | No violation |

## Missed convergence on a disk with syncs of 250 ms

Three seeds (72002, 94013, 95010) and one run of `TestPromisesHoldWithEvictionImportsFromEventsAndSharedOpens` missed the 60 s within the same five minutes, at a load average of 600 on 32 cores.
In the history of the test, nearly every `fsync` of the disk probe took 200 to 500 ms. In all four the service probe, which locks, saves and commits on one host after another, needed 15 to 29 s for each host, and ended at or after the limit.
The only difference that they reported was that probe's own last write. They do not show whether the sides were equal earlier.

The limit is unchanged, so such a disk still fails a run. To discount starvation would weaken the only check of P3. To overlap the hosts' probes would save less than half, and was not built.
