# Baseline

The tag `baseline` is commit `1508bb29757e6dbeb83948b0287e8dfb7a61b239`: the first one with the whole path from mount to
bucket on replicated gateways and store nodes, and with end-to-end tests of the conflict table and the paused lock holder.

Checked by command a few commits earlier: shell tools on two mounts and the AWS CLI see each other's changes; 1 GiB crosses in
each direction with the same checksum (peak resident set: mount 188 MiB, gateway 602 MiB with 512 MiB of cache, store 383 MiB
with 256 MiB); killing a gateway and a store node under the claims workload causes no violation and no failed operation; and 200
saves survive `kill -9` of every process.

## Figures

`duplexfs bench claims --hosts 400 --sparse --load 0.25 --duration 15s` on an otherwise idle VM with 32 AMD EPYC cores,
with 3 gateways and 3 store nodes. During run 1 the VM's host was busy. Latencies are p50 / p99 in ms.

| Run | File operations/s | Save | Stat | Cached read | Mount to bucket | Bucket to mount | Cores: gateways, stores, mounts, generator |
|---|---|---|---|---|---|---|---|
| 1 | 13,103 | 56 / 2,589 | 10.8 / 229 | 14.4 / 270 | 350 / 938 | 95 / 506 | 7.1, 6.2, 6.7, 2.8 |
| 2 | 15,022 | 5.4 / 90 | 3.0 / 223 | 4.5 / 247 | 305 / 614 | 63 / 426 | 7.7, 7.8, 6.5, 3.1 |
| 3 | 15,031 | 3.4 / 11.5 | 1.8 / 22 | 2.7 / 21 | 295 / 365 | 53 / 87 | 7.7, 6.8, 5.4, 2.9 |

No run had a violation or a failed operation, and none was within the latency limits. `docs/performance.md` has the
baseline's other figures beside the current ones.

## Bugs found in it later

Under overload, with many concurrent opens of one file on one host, a read could return a prefix of the file, and an open of a
name that was being replaced could fail with `ENOENT`. See [claims-benchmark.md](claims-benchmark.md).
