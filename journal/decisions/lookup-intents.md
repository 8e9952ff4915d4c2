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

Reading the call costs 10 µs of CPU for each lookup that goes to a gateway (`BenchmarkPeekCall`, loaded machine). In an idle mount the path costs far more, so it is read
only for a rename or a gateway that is more than 0.6 ms away ([mount-cpu.md](mount-cpu.md)). A mount that is not root, or cannot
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

## The lookup before an exclusive create

The kernel looks a name up before it creates it. Under `O_EXCL` the create fails by itself if the name exists, so the mount can answer `ENOENT` unasked.
The path cannot justify that: through a symlink, the same name can be an earlier component. `/proc/TID/stack` can, because only the last component is looked up
from `fuse_atomic_open`. Without those frames the mount asks the gateway.

- The gateway now does for such a create what the lookup did: it heals a lost event, and checks the bucket if the feed is stale.
- A repeated attempt on one name is looked up, so that polling for a lock file causes no commits.
- A caller that may lack write permission is looked up too, and gets `EEXIST` rather than `EACCES`.

With a 10 ms round trip `tar x` went from 15.9 to 19.0 files/s (one run each, loaded machine), which is one round trip per file.

## `tar x`, `rm -r` and `echo >> log`: 3 times faster is missed

`bench operations --entries 600` of cee550a on the mounts of each commit's `dev --hosts 4 --stores 1 --round-trip 1ms`. A quiet 32-core machine, three alternating runs:

| Per second | b7ba3c4 | cee550a | Ratio of medians | Round trips per entry | Floor |
|---|---|---|---|---|---|
| `ls -l` | 575, 581, 613 | 15,393, 16,808, 16,381 | 28 | | |
| `du` | 538, 531, 539 | 4,522, 4,670, 4,766 | 8.7 | | |
| `rm -r` | 150, 152, 154 | 205, 205, 215 | 1.3 | 3, now 2 | 1.5 |
| `echo >> log` | 121, 130, 131 | 156, 158, 170 | 1.2 | 4, now 3 | 2.5 |
| `tar x` | 94, 95, 99 | 112, 106, 117 | 1.2 | 5, now 4 | 3 |

The contract is the limit. Each `close` and `unlink` must be on a majority of disks, and a created name must be exclusive on all hosts before `open` returns.
An append must first check the bucket (1 round trip and a HEAD). A commit takes 2 round trips, and would take 1.5 if the replicas answered the host, as they do for
a [contended lock](lock-handover.md). That was not extended: it costs a call to each replica per mutation, and the floors allow ratios of only 2, 1.6 and 1.7.
