# An NFS host that returned before its takeover lost its opens

- **Found by** `TestRandomProgramsOfSeveralHosts`, with hosts that move while their programs run.

| Symptom | Cause | Fix |
|---|---|---|
| `EBADF` on every descriptor, after a load balancer had sent the host to another gateway and back | The second gateway made Linux begin its reclaims. The first still had its state, and answered `NFS4ERR_NO_GRACE`. | A reclaim in a session without RECLAIM_COMPLETE makes the gateway drop the client and adopt its lease again. |
| `ESTALE` from `cp` onto a log | The successor refused the open's `O_TRUNC` a second time, and Linux makes only three attempts | No open without `O_CREAT` joins a reclaimed view |
| `EIO` for a logger beside a locked editor | A reclaim does not show that a view has a logger | Any write-only open of a shared view counts as one |

- **Open:** 3 of about 25 seeds with kills got an error from a call that a kill had interrupted: an `ftruncate` beside a logger, a locked edit beside an append, and the last attempt of an open. The failed gateway alone knew the state of those views.
- **Tests:** `test/nfs/returning_host_test.go`, `TestIdleLoggerContinuesDuringALockedEditAfterATakeover`.
