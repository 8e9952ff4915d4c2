# Knowing what a lookup is for

The kernel splits one system call into requests that it sends one after the other. An open for writing was a LOOKUP, then an OPEN with
its own call and bucket check, and then a read. A rename looks up its source and then its target. A trace of one locked edit in a new claim
directory showed 11 round trips: 2 lookups, 4 for the open, 2 for the lock, 1 read and 2 for the save. Two of the open's four were the
gateway's own lookups of the path, before its HEAD.

## Options for the writer's check

| Option | Result |
|---|---|
| Return from `open` at once, and check during the lock request | Saves 2 round trips, and is **wrong**. A PUT just after `open` returns looks like one just before it, so a writer without a lock would overwrite it silently (P6). Nothing says at `open` that a lock will follow. Not built. |
| Check the bucket at every lookup | A HEAD for each `stat`: 15 times the checks. Not built. |
| Read the caller's system call from `/proc/TID/syscall`, and its paths with `process_vm_readv` | Chosen |

The mount then starts the next request of the same system call during the current one (`client/intent.go`). The path is only a hint: a reply is
used if the same thread, in the same call, next asks for that directory and name. So each answer was requested during the call that uses it.

| Change | Round trips saved |
|---|---|
| The lookup of a writer checks the bucket, and its OPEN makes no call | 1 |
| That reply has the bytes of a file of up to 128 KiB, fetched during the HEAD | 1 |
| It starts with the lookup of the file's directory, at the shard that the path predicts | 1 in a new directory |
| It names the path, if the host has a lease on every ancestor, so the gateway resolves nothing | 2 in the benchmark |
| The target of a rename is looked up with its source | 1 |

Reading the call costs 10 µs of CPU for each lookup that goes to a gateway (`BenchmarkPeekCall`, loaded machine). A mount that is not root, or cannot
see its caller, makes the earlier calls. The kernel locks the directory during a lookup, so the gateway gives that check 250 ms and otherwise
leaves it to the OPEN.

## Results

`bench round-trips --stores 1 --hosts 8 --round-trip 15ms` on an otherwise idle 32-core VM, medians of three alternating runs, for an active and an idle host.
The fractions are processing time. The figures include [path resolution](path-resolution.md).

| Action | b7ba3c4 | bb49b4f |
|---|---|---|
| Locked edit | 11.9 / 16.1 | 6.7 / 7.8 |
| Create + `fsync` | 6.6 / 9.7 | 5.6 / 6.6 |
| Replace | 10.9 / 14.0 | 8.8 / 10.1 |
| Rename | 5.4 / 8.7 | 3.3 / 4.5 |
| Unlink | 4.4 / 7.6 | 3.3 / 4.5 |

## `tar x` and `echo >> log`: 3 times faster is missed

`bench operations --entries 400` at 1 ms, in the same runs. Two more clusters shared the machine with bb49b4f than with b7ba3c4.

| Per second | b7ba3c4 | bb49b4f | Round trips |
|---|---|---|---|
| `echo >> log` | 114 to 127 | 133 to 158 | 4, now 3 |
| `tar x` | 90 to 99 | 80 to 89 | 5, unchanged |

The contract is the limit. Each `close` must be on a majority of disks (2 round trips). An append must first check the bucket (1 and a HEAD). A created
name must be exclusive on all hosts before `open` returns (2). Even commits of 1 round trip would give at most a factor of 2.5.

`tar` could skip its lookup of each new name, for a fifth of its round trips, if the mount answered `ENOENT` unasked under `O_EXCL`. That was not built:
through a symlink outside the mount the same name can be an earlier component of the path, and the answer would then be wrong.
