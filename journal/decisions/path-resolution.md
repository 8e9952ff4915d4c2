# Resolving a path in one round trip

## Problem

On separate machines a `stat` took 7.7 ms at the median and 43 ms at p99, with a round trip of 2.7 ms. `bench round-trips` showed why. A document
in a claim that the host had not used cost 2 sequential round trips, and 5 after 1.5 s of idleness. The floor is 1, because P4 needs one answer from a leader.

- A directory lease was renewed only by a lookup on its own shard. At 77 actions/s over 60 shards, arithmetic says that up to 30% of the leases have ended at their next use.
- The kernel names the document only after it has the reply for the claim directory.

## Renewal per gateway

While a host makes lookups, it renews the leases of all recently used shards every 0.6 s, with one call per gateway. After an idle period the first lookup
renews them all at once. An idle host sends nothing. Longer leases were rejected, because a paused host delays a directory rename for that long.

## Entries with the lookup of their directory

A new directory's home follows from its path, so the host asks that shard in parallel, and compares directory ids afterwards. The answer is then
older than the kernel's request, and something must prove that no write has finished in between.

| Option | Result |
|---|---|
| Trust it for a few milliseconds | Breaks P4. Without the leader's wait, `TestStatAfterListingSeesEverySaveThatHasReturned` fails within 2 s. |
| Prove from FUSE requests that both lookups belong to one system call | Not possible: `open(directory, O_PATH)` and a later `fstatat` send the same requests as one `stat`. |
| Prove it from `/proc/TID/syscall` | Chosen for `stat`, `open` and `unlink`; see [lookup-intents.md](lookup-intents.md). It needs a mount that runs as root, and covers one system call. |
| A lease with recalls | See [read-leases.md](read-leases.md): more calls than it saves, and a paused host stalls writers. |
| A *page* of entries, under a lease of about one round trip that writers wait out | Chosen for everything else: listings, `ls -l`, `du`, `rm -r` and unprivileged mounts. |

The lease lasts for the host's smoothed round trip, plus 4 deviations, plus 2 ms (10 ms during a scan of a listing), and at most 50 ms.
Hosts that are more than 45 ms away, and strict mounts, take none.

### Where the writer waits

The prototype of file leases failed because many paths reveal a revision. Here the wait is in the one place that they all pass, `shard.Leader`, and changes
are detected in the one place that writes entries. A command applies at once, so its commit overlaps the lease.

- Command results, messages to other shards and most queries wait for the whole shard. That also covers a retried request and a rename between shards. A successful
  lookup waits only for its own directory.
- A directory that has delayed a command gets no lease for 1 s. So a hot directory loses at most one lease's duration per second.
- The bookkeeping of an export changes nothing visible, and waits for nothing.
- A host releases its lease in parallel with its own change.
- A new leader waits 50 ms before it answers, because a transfer of leadership takes less than that.
- A stale feed refuses pages and renewals. Names that a page answered are reported within 1 s, so that lost events heal. Treating each
  page as a listing would instead cost a LIST request per directory. A host that crashes within that second loses the report.

## Bytes with the lookup

The lookup of a read-only open returns the bytes of a small file, unless the kernel has pages of that revision. A read then takes one call instead of two.
Each such handle keeps up to 128 KiB while it is open. Without knowing the system call, every `stat` would have to carry the bytes too, so unprivileged mounts do not ask.

## Measurements

Sequential round trips, active / idle host (`bench round-trips --stores 1`, 20 ms, one run each on a loaded machine):

| | `stat` | List | Read | Unlink |
|---|---|---|---|---|
| Before (679daff) | 2.1 / 5.3 | 2.2 / 5.4 | 3.3 / 7.6 | 4.4 / 7.4 |
| Renewal and pages (1c12df1) | 1.1 / 2.3 | 1.1 / 2.2 | 3.2 / 4.3 | 3.3 / 4.3 |
| System calls and bytes (62efdba) | 1.1 / 2.5 | 1.2 / 2.4 | 1.3 / 2.5 | 3.2 / 4.3 |

Each part of 1c12df1 alone, through a temporary switch: `bench claims --hosts 32 --gateways 5 --sparse --load 0.08 --duration 10s --round-trip 2.7ms` on an
otherwise idle 32-core machine, three alternating runs. A bare round trip took 3.5 to 4.2 ms at the median. The first run of the first three variants met CPU contention on the machine's host.

| ms | Neither | Renewal | Pages | Both |
|---|---|---|---|---|
| `stat` p50 | 8.6, 8.4, 8.4 | 10.3, 8.5, 8.3 | 6.3, 5.3, 5.5 | 5.4, 5.2, 5.0 |
| `stat` p99 | 45.8, 17.7, 15.8 | 23.6, 17.5, 15.9 | 18.0, 14.9, 15.5 | 16.8, 15.4, 13.6 |
| Create p50 | 30.0, 29.8, 28.9 | 38.9, 29.7, 28.7 | 30.5, 26.4, 26.9 | 26.5, 26.1, 24.7 |
| Save p99 | 39.4, 18.8, 16.9 | 26.0, 18.4, 16.6 | 21.4, 18.0, 18.8 | 20.5, 19.7, 18.0 |
| Gateway CPU per operation, µs | 1,168, 1,179, 1,193 | 1,156, 1,181, 1,193 | 1,243, 1,227, 1,215 | 1,273, 1,273, 1,189 |

Pages remove one round trip from the median, for about 4% of the gateways' CPU and about 1 ms of a save's p99. Renewal alone gained nothing in these runs: in its first
10 s a host looks up so many new claims that those lookups renew its leases. Its measured gain is the idle host's. No run was long enough for warm caches.
The latency and CPU of 62efdba were not measured alone.

Entries/s in `bench operations --round-trip 1ms --entries 600 --hosts 4 --stores 1`, on the same machine, three alternating runs. b7ba3c4 had the
benchmark of 2b53760 added. c15bc4e also contains the work on locks and replication.

| | b7ba3c4 | c15bc4e | Ratio of medians |
|---|---|---|---|
| `ls -l` | 501, 591, 574 | 14,161, 6,107, 12,330 | 21 |
| `du` | 461, 525, 486 | 4,079, 3,976, 3,924 | 8.2 |
| `find` | 4,231, 5,155, 4,530 | 6,016, 6,566, 5,785 | 1.3 |
| `rm -r` | 126, 150, 138 | 180, 187, 175 | 1.3 |
| `echo >> log` | 101, 119, 100 | 146, 156, 153 | 1.5 |
| `tar x` | 76, 94, 86 | 80, 92, 76 | 0.9 |

The last three miss the target of 3. Each unlink of `rm -r` now returns a page for the next, which removes its lookup. What remains is the request and its commit,
2 round trips of the former 3, so the limit is 1.5. Acknowledgements from replicas to the host would raise it to 2. Beyond that, `unlink` would have to
return before it is durable and visible on other hosts. `tar x` waits in the same way for two commits per file, and an append for a bucket check and one commit.

## What failed

- The first pages made a create slower: 7.7 round trips against 6.6. The lookup that they replaced had also carried the shard's clock, without which
  the first mutation is refused as late. Pages now carry it.
- A read stayed at 3 round trips. Its open outlasted the kernel's 20 ms of attributes, so the first `read` asked the gateway again. That interval now starts when the open ends.
- Pages for every new directory took 6% of the gateways' CPU at 1x on separate machines, mostly in Pebble's seeks, and half of them were refused. A root mount now
  reads one key instead, and the page of a directory with many subdirectories ends early.

## A page of one name

The rewritten mount had lost that last rule, and each page also scheduled a listing of its directory, in case the host
crashed before it reported its use. At 1x on separate machines, pages were 8% of a gateway's CPU, and the listings helped
to raise the bill to $3,900 a day.

A mount that can read its caller's path now asks for what the call needs:

| The call in the directory that it looks up | Request |
|---|---|
| Goes on to a subdirectory, or opens an existing file for writing | None. No page could answer |
| Has one last name | A page of that name: one read without a scan, and a check of that name alone |
| Renames, ends at the directory, or is unknown | The first 128 entries |

`git status` looks up many names of each directory without a listing, and would pay a round trip for each. So a second name
within the lease of one, or a third within that of a whole page, selects whole pages for 0.5 s.
With 40 directories of 20 files at 2 ms, such a loop took 0.25 to 0.63 s against 0.15 to 0.41 s before. Since the second name also fetches the
page of its own directory, it takes 0.21 to 0.62 s against 0.39 to 0.97 s in a noisier series (six alternating runs each).
The request is an ordinary one with a limit of 1, which an older gateway answers with a range.

`bench claims --hosts 100 --stores 1 --round-trip 2ms --load 0.06 --duration 64s --sparse`, one pair on a busy machine:

| | Whole pages | One name |
|---|---|---|
| Gateways; mounts, µs per file operation | 469; 263 | 432; 271 |
| Pages, share of the gateways' CPU | 7.7% | 3.5% |
| Checks of listings per second | 225 | 53 |
| Reports of used names per second | 259 | 82 |
| Dollars a day | 372 | 316 |
| `stat` p50; p99, ms | 3.9; 12.1 | 3.9; 12.3 |

A rename at a distant gateway still costs its directory one listing.
