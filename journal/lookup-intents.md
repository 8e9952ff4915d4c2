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

