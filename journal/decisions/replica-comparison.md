# Comparing replicas

## The problem

Nothing compared the replicas of a shard. A follower usually copies its leader's writes, and runs a command only if it
lacks them: after a restart, behind a large write, or when it lags. A command that is not deterministic, or whose effect
under cluster version 4 has changed, would thus show only after a rare sequence and a failover.

## Options

| Option | Finding |
|---|---|
| Read the data directories after the run | Not built. Each replica has flushed at another index, so it needs a replay. |
| A checksum of the state in every entry | Not built. It changes a format, costs every cluster CPU, and fails while two builds encode a record differently. |
| Dump the rows at the end, at one log index | Built. It also covers snapshots, flushes and copied writes. It misses a row that has been deleted or rewritten since. |
| A follower runs each command, and compares its effect with the leader's writes | Built. It names the command, and with a leader of the previous release it checks each version gate against that release's code. It misses entries whose writes the leader does not send. |

`verify` uses both. The second gateway keeps copying, so that the usual path stays under test. The dump goes to a file in
the data directory, because the debug listener has no authentication. Evictions and loads are commands, so evictable
tables need no exception. Only a run with `--upgrade-binary` ignores zero fields at the end of a tuple. It cannot tell
them from zero elements at the end of a list.

## Negative control

With `DUPLEXFS_FAILPOINT=log-time` each replica takes a command's time from its own clock. After 5 s of load no check of
P1 to P7 noticed that, and the new checks reported 19 violations. `TestReplicasThatUseTheirOwnClocksAreCaught` requires
both kinds.
