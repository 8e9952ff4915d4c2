# One poller for the connections of hosts

## Problem

A lookup cost the gateways 79 to 113 µs, against a budget of 45. Each request woke one thread to read it and another to serve it: the scheduler, `futex` and `epoll` were
about 27% of a gateway's profile. An earlier attempt to run handlers on the read loop was dropped, because a lookup that waits for the disk would hold up its host's pings.

## Design

One goroutine has its own `epoll` instance for all hosts. Their sockets leave the runtime's poller, which would otherwise wake a thread for each request as well.

No handler has a second, non-blocking version. The poller runs the ordinary one, and gives up its role when that is about to wait:

| Sign | Covers | Delay of other hosts |
|---|---|---|
| The handler asks its context for `Done` | The bucket, leases, signals, and any `context.WithTimeout` | None |
| A read fills 32 KiB | The decryption of large saves | None |
| A watchdog finds the same task twice | Mutexes, the disk, and a thread that the kernel has descheduled | 2 to 4 ms |
| A batch has taken 2 ms | Overload: the rest goes to workers | |

## Each change's gain

`bench claims --in-process-hosts 400 --sparse --action-rates stat=N` on 4 cores of a busy machine, which bypasses FUSE. The caches were cold, so an action had about 1.7 lookups.
The variants alternated. Cells are µs per action.

| 3 gateways, 10,000/s | Gateways |
|---|---|
| The runtime's poller and workers | 146, 143, 137 |
| Own poller, and workers | 156, 152, 158 |
| Own poller, inline | 95, 112, 121 |
| Also paced, with batches of at most 0.5 ms | 103, 127, 106 |

| 1 gateway on 2 cores, hosts on 2 others, 7,000/s | Gateway | Hosts | `stat` p50, ms | p99, ms |
|---|---|---|---|---|
| Inline, batches of 0.5 ms | 93, 93, 96 | 146, 148, 149 | 0.61 to 0.65 | 11 to 16 |
| Inline, batches of 2 ms | 97, 93, 89 | 156, 150, 143 | 0.56 to 0.82 | 12 to 29 |
| Paced, batches of 0.5 ms (another series) | 105, 89, 98 | 152, 134, 143 | 1.3 to 1.5 | 20 to 40 |
| **Paced, batches of 2 ms** | 91, 88, 78 | 140, 135, 116 | 1.3 to 1.5 | 4 to 13 |

Inlining is nearly the whole gain. Pacing adds about 8% on the gateway and 12% on the hosts, whose writes wake nobody, for about 0.4 ms per call. It starts at 48 active connections
within 20 ms, so a single program that waits for each reply is not slowed on a quiet gateway. The next holder of a contended lock is exempt; that gain was not measured.

In one profile at 12,000 actions/s, a lookup cost 48 µs with all background work. System calls were 38% of that, mostly the `write` of the reply, and the handler 23%.

## What failed

- Pacing first gained nothing. Its longer batches exceeded the limit of 0.5 ms, and went to workers.
- The poller makes calls that are not inline about 7 µs dearer, because the worker is always on another thread.

## Not covered

One thread reads for a whole gateway, at about 7 µs per request. Beyond about 100,000 requests/s it needs several pollers. No run came near that.
