# Three times the sustainable load

## Problem
Three gateways that share one core carry 0.04x, or 2,400 file operations a second, although outside the latency limits. At 0.12x they finished about 300. Metrics and goroutine dumps showed two loops:

- Thousands of runnable goroutines delayed every reply beyond the 0.9 s of a directory lease, so each path was resolved from the root again. Leader leases lapsed too.
- Imports timed out after 2 s and their events returned. The gateways received 2,700 events a second and acknowledged 160.

## Steps
Single runs on a loaded machine, each with the steps above it.

| Step | Operations/s | What it showed |
|---|---|---|
| None | 100 to 1,300 | 2,100 directory lookups a second between gateways |
| Calls of hosts and queue receives pass a gate, one batch per pass through the run queue. Gateways share the renewal of an expired lease. | 100 to 2,300 | Those lookups fell to 250, but 4,400 events a second arrived. The gate on receives was removed. |
| Imports pass a gate, and the number of event batches in progress halves when they time out | mostly 1,100 to 2,700 | Below 200 once the feed was stale: only lookups then renew leases, and they queued for 2 s. |
| One lookup per host, shard and 0.5 s bypasses the gate | about 1,100 with a stale feed | |

Refusing calls was not built. A mount repeats a refused call, which costs more than a parked goroutine.

## Result
`bench overload --hosts 40 --stores 1 --sparse --documents 100000 --store-profile s3 --gateway-cores 1 --load 0.12`. Three runs and one at 0.04x ran at the same time, on 8 cores each of a
32-core machine, and the commits did not alternate. During the runs of `219fc3e` the cores waited for their host for 2% of the time that they ran.

| | `219fc3e`, 100 s | `35e87cc`, 5 minutes |
|---|---|---|
| Operations/s in each tenth of the second half | 85 to 480 | 420 to 1,630 |
| Operations/s over the whole run | 590 to 670 | 970 to 1,020 |
| Failed operations; violations | 1; 0 | 0; 0 |
| Worst export lag; worst import lag, s | 26 to 40; 90 to 93 | 8 to 10; 43 to 82 |
| Largest gateway at the end, MiB | 545 to 582 | 790 to 838; 824 at 0.04x |
| Largest mount, MiB | 23 | 28 |

Goodput is still only 40% of the sustainable rate. Object clients cannot be slowed, so their imports take much of the core, and with a stale feed every lookup checks the bucket.
The slowest action took 155 to 245 s. A gateway's memory still rose after 5 minutes, but no faster than without overload; that it levels off was not shown.
