# What the fixes of cluster version 5 cost

Three alternating runs of `bench claims --hosts 400 --sparse --load 0.3 --duration 60s` on one 32-core machine, each version with its own store and generator. None had a violation or a failed operation.

| | c57fb860 | d6f80e6d |
|---|---|---|
| Within all limits | no, yes, no | no, yes, yes |
| Most cores that the hypervisor took in one second | 8.4, 0.1, 6.2 | 5.9, 0.1, 1.7 |
| `stat` p99, ms | 30, 5.1, 10.0 | 12, 4.8, 6.0 |
| Cached read p99, ms | 30, 5.9, 10.4 | 14, 5.8, 7.4 |
| Save p99, ms | 42, 10, 18 | 45, 9.7, 13 |
| Whole create p50, ms | 19, 11, 13 | 23, 14, 16 |
| Whole replace p50, ms | 30, 18, 20 | 39, 24, 27 |
| Gateways, µs for each operation | 337, 313, 331 | 343, 314, 338 |
| Mounts | 281, 238, 256 | 274, 233, 252 |
| HEAD requests | 267,000 to 268,000 | 322,000 to 323,000 |
| Dollars a day | 1,035, 1,046, 1,045 | 1,073, 1,074, 1,069 |
| Retained copies | 1,191, 920, 1,094 | 1,258, 1,024, 1,030 |

The second pair had a quiet machine, and is the fair one: equal CPU and tails. The lower tails of the other two follow the hypervisor, not the code.
The cost is the HEAD of each new name: 3 ms for a create and 6 ms for a replace with a local store, and one store latency each with Amazon S3. No work went into 0.5x, which [the disk](disk-queue.md) bounds.

## After the later fixes

The same runs again, with 70ca8437. None had a violation or a failed operation, and all six were within the limits.

| | c57fb860 | 70ca8437 |
|---|---|---|
| Most cores that the hypervisor took in one second | 3.0, 0.1, 0.1 | 0.1, 0.1, 0.1 |
| `stat` p99, ms | 8.1, 4.8, 4.3 | 5.1, 4.8, 5.5 |
| Cached read p99, ms | 8.7, 5.6, 5.0 | 6.2, 5.8, 6.7 |
| Save p99, ms | 14, 15, 9.3 | 10, 9.8, 11 |
| Gateways, µs for each operation | 318, 291, 301 | 314, 299, 313 |
| Mounts | 239, 222, 215 | 250, 242, 255 |
| Dollars a day | 1,038, 1,043, 1,038 | 1,074, 1,071, 1,072 |

The mounts now need 5 to 19% more CPU than c57fb860, which d6f80e6d did not. No profile says which fix costs that.

## The final code

`a7460df5` alternated with `c57fb860`, three runs each of the same command. All six were within the limits, with no violation and no failed operation.

| | `a7460df5` | `c57fb860` |
|---|---|---|
| Save p99, ms | 10.4, 10.5, 12.9 | 12.2, 9.6, 9.3 |
| `stat` p99, ms | 5.2, 5.1, 5.2 | 6.7, 4.4, 4.2 |
| Gateways' CPU per file operation, µs | 313, 296, 308 | 322, 295, 287 |
| Mounts' CPU per file operation, µs | 253, 244, 247 | 238, 221, 212 |
