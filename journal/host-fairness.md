# One host must not starve the others

The first limit was 1,024 calls in flight per connection. It had two faults: a host could multiply it by opening connections, and
it counted a listing of 2,000 entries as it counts a `stat`.

Test: one gateway with `GOMAXPROCS=4`. One host keeps 960 listings of a 2,000-entry directory in flight over 8 connections. Another host looks up
a file every 5 ms. Three 2 s samples of each build, one build after the other, on a heavily loaded machine.

| | Other host: median | Other host: maximum | Listings/s | Gateway's peak memory |
|---|---|---|---|---|
| Limit per connection | 136-177 ms | 444-740 ms | 1,932-2,111 | 342 MiB |
| Limit per host, 16 listings at a time | 8-11 ms | 99-128 ms | 993-1,107 | 140 MiB |

Go's scheduler is fair between goroutines, so a host's share of the CPU is its share of runnable goroutines. Capping those is
enough, and costs nothing for methods without a cap. The flooding host lost half of its throughput here. A rate limit was not built: any
fixed rate is too low for an idle cluster or too high for a busy one.
