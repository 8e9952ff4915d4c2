# Two fault tests failed on a starved machine

**Found by** full test runs. Both repeated beside 14 to 16 busy loops on 3 cores.

| Test | Cause | Change |
|---|---|---|
| `TestGatewayWhoseDiskIsSlowWheneverItLeadsIsMarkedSlow` | A leader hands over if its disk holds up commands on most ticks. The starved writers issued so few that syncs of 50 ms did so on 27 to 42% of them. The first guess, the gate's report of a CPU shortage, was wrong: it applied on no tick | Without a handover in 15 s, the delay grows to 125 and 250 ms. A unit test covers the threshold |
| `TestImportBacklogOfOneDirectoryDelaysNoOther` | The simulated store kept and polled each held HEAD after its timeout. In a slow run it reached 20,000 descriptors and accepted no connection. Whether that also caused an earlier stale feed is not known | Those HEADs are blackholed, which ends a request with its connection |
