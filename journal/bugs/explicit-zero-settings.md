# An explicit 0 was replaced by the default

- **Found by** a run of `verify --idle-time 0s`, which still idled for 5 minutes with some seeds.
- **Cause:** `cmp.Or(value, default)` cannot distinguish 0 from an absent flag.

| Setting | An explicit 0 meant | Now |
|---|---|---|
| `verify --idle-time` | 0 or 5 minutes, by seed | No idle time |
| `--repair-delay`, `--cache-size` and `--replicas` of a gateway or store node | 1 minute, 256 MiB and 5 | An error that names the flag |
| `bench claims --object-load` | `--load` | An error, like `--load 0` |

A repair delay of 0 could mean "at once" or "never", so it is refused and not interpreted.
For `--id`, `--shards`, `--gateways`, `--stores` and the benchmarks' `--seed`, 0 is the flag's own default, which selects the value that its help text states.

- **Cost:** a gateway whose configuration has one of those zeros does not start until the line is removed.
- **Tests:** `TestSeedSelectsOnlySettingsThatAreNotGiven`, and the invalid configurations in `internal/cluster/shard/node_test.go`.
