# `recover` suggested that a slow gateway was lost

Two tests failed in one run of the whole suite at a load average above 300.

| Test | Cause | Change |
|---|---|---|
| `TestRecoveryFromOutdatedReplicaNamesMissingSaves` | `recover` said that a gateway which was starting "does not answer". A call waits for a handshake only until 1 s after its start, so the three attempts took 2 s instead of the intended 5 s each | The attempts go on for 5 s. The test waits for a dry run before its command with a timeout of 8 s |
| `TestStaleReaderKeepsAPutAfterRecoveryFromAShorterLog` | One script of 200 consecutive saves had a single timeout of 60 s. No process logged an error, so slowness is inferred | Each 10 saves are a script of their own |

The assertions are unchanged. Neither failure was reproduced. A gateway that is down and missing from `--lost` is reported 4 s later.
