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

## A flood of mutations

A cap on concurrency would not help here: on a fast network a few calls in flight make thousands of files a second, and their exports follow outside any call.
So each gateway adapts a rate. It applies while one host makes ten times the mean of the others' calls, to hosts with more than 8 mutations in progress.
Every 100 ms the rate falls if a goroutine waited over 3 ms for a core or exports queue, and rises otherwise. Unlocks and saves under a lock never wait.

A quiet machine, three alternating runs of `bench flood --hosts 40 --stores 1 --sparse --load 0.03 --duration 24s --store-profile s3 --gateway-cores 4`:

| | `3753af4` | `f6eeae3` |
|---|---|---|
| Other hosts: `stat` p99, ms | 58 to 77 | 6.8 to 9.0 |
| Other hosts: save p99, ms | 64 to 72 | 11 to 18 |
| Other hosts: cached read p99, ms | 50 to 79 | 14 to 20, above the limit of 10 |
| Flooding host: creates/s | 5,070 to 5,340 | 1,130 to 1,320 |

Most slow `stat` calls are in the first second, when the mounts are cold and the rate is still falling. No run without a flood separates the two.

That commit compared the busiest host with the least busy one, by a factor of 4. It halved the creates of `bench small-files` in about half of the runs, because at one gateway
equal hosts differ that much. The table was not measured again with the present rule. Large writes, whose cost is in their chunks, are not throttled.
