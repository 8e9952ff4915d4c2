# Resolving a path in one round trip

## Problem

On separate machines a `stat` took 7.7 ms at the median and 43 ms at p99, with a round trip of 2.7 ms. `bench round-trips` showed why. A document
in a claim that the host had not used cost 2 sequential round trips, and 5 after 1.5 s of idleness. The floor is 1, because P4 needs one answer from a leader.

- A directory lease was renewed only by a lookup on its own shard. At 77 actions/s over 60 shards, about 30% of the leases had ended at their next use.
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
| Prove it from `/proc/TID/syscall` | Needs a mount that runs as root, and covers one system call, so no listing and no `ls -l`. |
| A lease with recalls | See [read-leases.md](read-leases.md): more calls than it saves, and a paused host stalls writers. |
| **A lease of about one round trip that writers wait out** | Chosen. It also serves `ls -l`, `du` and the absent name before a create. |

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

## What failed

- The first pages made a create slower: 7.7 round trips against 6.6. The lookup that they replaced had also carried the shard's clock, without which
  the first mutation is refused as late. Pages now carry it.
