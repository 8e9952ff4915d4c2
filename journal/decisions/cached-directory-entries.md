# The kernel caches a directory's entry for the rest of its lease

**Problem.** The kernel looked up each component of each path: 4.3 of the 7.3 FUSE requests of a claims action were
lookups of directories, which the mount answered from its lease.

## Options

| Option | FUSE requests per action, at 77 actions/s | Mount's CPU | Result |
|---|---|---|---|
| No entry timeout | 7.3 | | Before |
| Entries and attributes for the rest of the lease | 4.7 | -15% | **Chosen** |
| Long entries and attributes, with `default_permissions` | 3.5 | -24% | The kernel answers a `stat` of a directory alone. An idle or paused host shows a renamed one, and its times are late |
| Long entries without `default_permissions`; the mount checks ancestors and permissions | 3.5 | -22% | Rejected, see below |

The figures are ablations of af914e5. The real change, with the clock of [the request loop](request-loop.md), gave 10%
at 38 actions/s for each mount (332 to 299 µs for each call, side by side).

Without `default_permissions`, `fuse_permission` in `fs/fuse/dir.c` passes everything but `access`, `chdir` and
`execve`, and the kernel clears the sticky bit of its inodes. The mount would have to make the checks, and it cannot:

- The open of a FIFO, a `connect` to a socket and an inotify watch send no request. With the option removed, another
  user made all three on entries with mode 600 or 700.
- `protected_symlinks`, `protected_regular` and `protected_fifos` depend on the sticky bit.
- A request does not say where its walk began. So the entries of a directory that not everybody may search could not
  be cached, and each lookup there would read the caller's groups from `/proc`. A tree that a group owns would get slower.

## Rules

- **No message is needed when a lease ends,** since the entry ends with it. That covers idle, paused and cut-off hosts.
- **A recall waits for `FUSE_EXPIRE_ONLY`,** or for the entry's timeout. Dropping the entry would mark working
  directories as deleted. The recall first waits until 20 ms after the last reply, which would undo the expiry.
- **The expiry locks the parent.** Two hosts that rename siblings each hold that lock and wait for the other's expiry, for
  up to one lease. After an expiry of 200 ms, that parent's entries are not cached for a minute.
- **This host's own rename** holds the lock too, and the kernel keeps the timeout under the new name. So its recall
  skips the expiry, and the rename gets a lease on the new name before it returns: one more round trip, only if the
  entry is cached.
- **A second guard** covers that rename, and a caller that applies its reply after the expiry. A recall also invalidates
  the attributes, which no late reply undoes, so the next walk sends a `GETATTR`. If the directory has left, and the
  caller is in a call with a path, that fails with `ESTALE`, and the kernel repeats the call without cached entries.
- Strict and squashed hosts cache no entry: each component needs a check. Nor do kernels before 6.2.

## What failed

- Deferring the expiry during any change by this host, `utimes` included: the old path outlived another host's rename.
- A mount whose root gets a successor kept the entries of the old root's subdirectories.

## Limits

The second guard needs the caller's system call. Without it, the old path outlived another host's rename that had beaten
this host's own, in 2 of 2 runs of `TestOldPathOfAnUntraceableCallerEndsWithTheRenameThatBeatsThisHostsOwn`. So a mount
that may not trace its callers now caches no entry, and gives up the gain above. The guard also knew only some calls with a
path, so `chmod` and others passed the old name. The test of that race now makes eight kinds of call.

The guard does not see an open of the directory itself with `O_PATH`, or a call that the mount cannot identify. Those can
pass the old name for up to 1 s, during this host's own rename or after a thread has not run for 20 ms between a reply and
its use. `ESTALE` for the rename would let its retry fetch the entry without a timeout. That was not built: the kernel
retries once, and a moved directory can need that retry too.
