# One byte budget for the uploads of all hosts

## Problem

Each host keeps 8 uploads of 4 MiB in flight, and the limit of 128 MiB was for each peer. A request was in memory before
it waited for anything. When 200 hosts each saved 32 MiB, a gateway reached 5.5 GiB, and up to 13.8 GiB when it was
short of CPU. An independent tester (a model) found that.

## Options

| Option | Why not |
|---|---|
| Stop reading the socket until the budget has room | Pings and cancellations wait behind the payload, so the host takes the gateway for dead. The bytes only move into socket buffers, up to 6 MiB for each host. |
| Discard the payload, and refuse at once | The host resends 4 MiB every 48 ms, so the overload multiplies its own cost. Nothing keeps an order. |
| Always reserve first | One more round trip for each save above 128 KiB, and earlier mounts would have no bound |
| **Discard, wait for a reservation, then refuse. Reserve first if another upload is running.** | Chosen. It also bounds earlier mounts, which send each refused chunk twice. |

Only the last was built.

## Design

- The budget is 128 MiB. At 20 ms for a chunk, that permits over 6 GB/s.
- A request takes its bytes when its frame header arrives, and returns them when its handler ends.
- Waiters are served by fair queuing in bytes, so the small save of an idle host precedes the chunks of busy ones.
- A reservation ends after 2 s. A connection is closed if it delivers under 16 KiB of an upload in 2 s while others wait.
  A host that trickles just above that rate keeps 4 MiB for each of its connections.
- A chunk whose shard does not answer within 5 s gives up its bytes, so one shard cannot hold the budget.
- Uploads have their own connection, and their own flow at the CPU gate. A read used to queue behind up to 32 MiB of
  them. That costs each writing host one more connection to each gateway.
- An upload has no timeout, so it keeps its position.

## Result

With the same 200 hosts, and the gateways on 2 cores, their peaks were 856, 1,389 and 1,032 MiB (one run).

The following single runs had their data in memory, on 4 cores of a busy machine. Each process had a cap of 2 GiB
(`RLIMIT_DATA`). Each host saved a file of 8 MiB and six of real sizes, all hosts at once, and another host read each back.

| Hosts | Saved | Time | Failed or wrong | Largest gateway, mount |
|---|---|---|---|---|
| 100 | 1,191 MiB | 12 s | 0 | 846 and 100 MiB |
| 100, with `c57fb860` and no cap | 1,191 MiB | 11 s | 0 | 838 and 91 MiB |
| 400, with the mounts on 2 of the cores | 4,785 MiB | 56 s | 0 | 1,081 and 104 MiB |

**Three earlier runs with 400 hosts did not finish.** In two, the mounts shared all 4 cores with the gateways, which then
got a fifth of a core each. Gateways missed their pings, hosts reconnected, and leases expired. One of them failed 2,782 of
its 2,800 saves. The third had the layout above at a load average of 500, and was stopped after 378 saves in 84 s. Memory
stayed below 830 MiB where it was read. `c57fb860` collapses there too: in the first minute it finished 12 saves,
against 68 (one run each). That loop, in which a starved process takes a late ping for a dead peer, is still open.

Under the same cap, `bench large-file --size-mib 19074` (20 GB) on one gateway wrote 530 MiB/s, and another host read every
block back. The gateway reached 892 MiB, and the writing mount 212.

The budget does not cover saves of up to 128 KiB, which travel inline, or the buffers that a gateway keeps for its own
NFS hosts.

**Tests.** `internal/platform/rpc/uploads_test.go`.
