# Dividing the namespace package

`namespace` had more than 50 files and three jobs: the commands of hosts, the lock table and bucket sync. Any function could reach
any table. The counts below come from the type checker.

## The lock table

The lock files used 12 unexported names of the rest, mostly to resolve a file or to check a lease. Those handlers stayed. The ranges,
the queue and their pages became `locks`, which knows neither entries nor leases, and hides the encoding of waiters.

## Bucket sync

The calls went both ways: the sync files used 46 unexported names of the rest, and saves, renames and removals called hooks in them.

| Option | Cost |
|---|---|
| `bucketsync` below `namespace` | An import changes entries, so it would need an interface of about 40 methods. Not built. |
| A third package of records below both | Nearly every function on an entry would be exported, and the hooks would still form a cycle. Not built. |
| `bucketsync` above `namespace` (chosen) | `namespace` exports 50 more names. |

The hooks only mark keys and send messages, so they stayed with the commands that call them, as did the sync state that is stored
inside entries and directories. One message, `PrefixUpdated`, is declared in `namespace` and handled in `bucketsync`.
`bucketsync` exports its operations, their messages and `Register`. Every table has one owner.

Operation ids and names, tables and encodings did not change. Replaying one log before and after gave the same bytes in every
response and in the state of every shard.

Three alternating runs of `bench claims` at 0.1x, before and after `deb1074`, gave medians of 2.51 and 2.53 ms for save p50, 1.99 and
1.96 ms for `stat` p50, 620 and 617 µs of gateway CPU, and 765 and 758 µs of mount CPU. One pair was disturbed by the VM's host. In the
other two, save p99 was 6.2 and 7.0 ms before, and 8.1 and 7.1 ms after, which two pairs cannot tell from noise.
