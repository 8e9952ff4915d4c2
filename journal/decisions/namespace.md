# Namespace: operations across shards, retries and fencing

These choices were made by reasoning and checked by property tests (`internal/gateway/state/namespace`). The rejected options were not built.

## Operations that span shards

`mkdir`, `rmdir` and a rename between directories touch two or three shards, and must finish or abort after any crash.

| Option | Cost |
|---|---|
| Two-phase commit driven by the gateway that took the request | A recovery worker and a timeout per kind of transaction; a second code path when both ends share a shard |
| Durable, ordered messages between state machines (chosen) | Three commits in sequence for a rename between shards; one if the ends share a shard, with the same code |

Messages from different sources are not ordered. An inode can go from shard A to B to C and back to A before A learns that the
first rename succeeded. A's late forwarding record would then close a cycle, so records carry the inode's rename count.

## Retries

A table of results keyed by sequence number needs an acknowledged watermark, and one slow call holds the watermark back. Request
slots, as in NFSv4.1, need no deletion at all: 256 records per lease and shard, overwritten in place. Failures are stored too.
Otherwise a delayed duplicate of a refused lock request could be granted after its sender had given up.

## No tombstones for directories or leases

A shard must tell "not created yet" from "removed". Both kinds of id come from a counter of one allocating shard and arrive in
order, so the highest counter seen decides it, and nothing needs reclaiming.

## Fencing

A lock on `x.lock` guards files on other shards. Checking the lease at its home on each write would add a round trip and still
race. Instead the home broadcasts the fence, counts the confirmations and only then broadcasts the release of the locks. That alone
kept the locks of a dead host while any shard had no quorum; [unknown-outcomes.md](unknown-outcomes.md) adds expiry on each shard.

## Files that are written continuously

If an export replaced a file's extents only when no save had followed, a busy database would keep every chunk for ever. Each
extent therefore records the revision that wrote it, and an export of revision R replaces every extent not newer than R.

## Contended locks

The first lock set encoded its waiters as a list of structs. At 1x on separate machines the most popular document collected
thousands of waiters, and decoding them took 10% of a gateway's CPU (2.84 s of 29 s in a profile), in the shard's critical path.
Waiters now have a fixed width and stay encoded, so an operation scans and copies bytes and allocates nothing per waiter.

## Long extent lists

100,000 scattered writes made an entry of 12 MB, which each `stat` decoded. A list of more than 64 extents is now a record of its own, and an export merges extents
across holes, so the list ends as one extent. A save still rewrites the whole list until then. The first version relied on callers not to store an entry that a scan had
decoded without its list, and one caller did. The entry now knows whether its list was loaded.
