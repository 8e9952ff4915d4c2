# Handover of a contended lock

The most popular claim document gets 190 locked edits/s at 1x: open, `flock`, read, write 4 KiB, `fsync` and close, from random hosts.
At a round trip of 2.7 ms that leaves 1.95 round trips for one cycle, with all processing. Commit 0700cb2 passed 54 edits/s.

The floor is 1.5 round trips: `fsync` needs 1 to reach other machines' disks, and the next host cannot learn of the close in less than 0.5.

| Step | Before | Now | By |
|---|---|---|---|
| The holder fetches the file's state and bytes, at times from the bucket | about 2.4 | 0 | content with the grant |
| `fsync`: host, leader, follower, leader, host | 2 | 1.5 | followers answer the host |
| The unlock commits | 1 | 0 | early grant |
| Host, leader, next host | 1 | 0.5 | direct handover |

`bench round-trips --stores 1 --hosts 8`, 3 gateways, on an otherwise idle 32-core VM. Three alternating runs; the variants of one run shared the machine.

| Design | Edits/s at 2.7 ms | Round trips per cycle at 15 ms |
|---|---|---|
| b7ba3c4 | 42 to 44 | 6.64 to 6.67 |
| Content with the grant, and the early grant (`--direct-handover=false`) | 71 to 80 | |
| And followers answer the host (datagrams delayed beyond use) | 82 to 91 | |
| And direct handover (bb49b4f, the default) | 100 to 113 | 2.27 to 2.35 |

**190 edits/s is missed.** The two measurements give a cycle of about 2.05 round trips plus 3.3 to 4.4 ms. A trace shows no call left to remove. The fixed part is
one `fdatasync`, six FUSE requests, and the wake-ups of four network hops, which here also pass through a relay process. Two round trips
of 2.7 ms alone allow 185 edits/s, and the floor of 1.5 with this fixed part would allow 120 to 135.

## Early grant

While one owner holds a whole file exclusively, nobody can get a lock before the first waiter. So that waiter may proceed once the holder has
finished, whether or not the log knows. The leader wakes it when the unlock arrives. Two rules cover an unlock that a leader change then loses:

- The old holder repeats it until it applies, and makes no other request for that lock before.
- The new holder names its waiter in its next lock request or watched save, which completes the handover in the log.

A late duplicate of an unlock grants nothing, because its request id is already stored. At lease expiry a first waiter counts as a holder, since it may be one.
Only exclusive locks on a whole file take this path, so third parties see no difference.

`namespace/lock_handover_test.go` runs the real state machine under every interleaving of 3 hosts and 4 acquisitions: blocking or not, with
cancellations, duplicate unlocks, late grants of both kinds, and one expiry or rename between shards. It visits about 27,000 states. Without
the first rule it finds two holders or a lost update, and without the second a lock that nobody releases. It does not model time or Raft.

## Followers answer the host

A holder that had to wait puts a random tag in its save, and asks every replica to report when it has that entry on disk. A majority of voters with
the same term and index is Raft's own commit rule, so recovery does not change. The result comes from the leader, which runs its unapplied
commands on an overlay of the state: they are deterministic, so that preview is exact if the entry commits. Any result but a plain success waits for the usual reply.

The host can now know before the leader. So after a preview the leader holds back queries about that directory, and those without a scope, until the
entry applies: up to 1 round trip for a `stat` of the hot document. It refuses a preview while a read lease covers the file, and with `--audit-log`.
Each such save costs one more call per replica, which is why other saves do not use it.

## Direct handover

With its preview of that save, the leader sends the first waiter the new revision and the tag. At its unlock the holder sends the tag's preimage in one UDP datagram,
but only if the save has succeeded. No later leader can have answered it, because that waits longer than the holder may send.
A lost or filtered datagram costs half a round trip, because the early grant still follows.

- A TLS mesh among 400 hosts was rejected: a handshake takes longer than the cycle, and successive holders rarely repeat.
- A grant that carries the holder's own view is wrong: an import or a save without a lock can land between its `fsync` and its unlock. The leader
  therefore takes a read lease on the file, until the unlock or the next holder's save arrives, or for 3 slow round trips and 3 ms from the save, at most 50 ms.
  A later unlock goes through the leader. The lease ignores as many changes of the file as the preview has replayed.
- A lease on the directory would not do: any change of a sibling would stall the shard and suspend leases for 1 s.

A test cluster delays these datagrams in the sender, since they bypass its relays.

## Saves sent to all replicas at once (CURP): not built

It would remove the last half round trip, for a cycle of 1.5. At 2.7 ms that is 4.05 ms of the 5.26 ms, before `fdatasync` and the FUSE requests.
The acknowledged save would then be in no Raft log. Each replica would need a second durable store, which every election reads before
it serves, and which the proof that a restarted disk is current must cover. A record that the leader never saw could be replayed after its lock had passed on.
All of that is on the path of P1, and none of it is needed when the followers answer for an ordinary entry.

## Inside the claims workload

On separate machines, at 1x on 4 sets, edits queued although each hot lock needs only 48 cycles a second. Save latency showed the queue too: the generator runs
16 edits of one document at a time, and adds the delay of a later one's start to its save.

**A wrong guess** was a bucket request under the lock, after an import. The workload never PUTs a document that it edits, and in a trace the content of a grant took 0.1 ms at p90.

**The limit is the loaded round trip.** The cycle is still about 2 round trips and one sync, but a queue depends on their mean, not on the idle median. In a run of `219fc3e` with a floor
of 4.0 ms (p99 19.6), a lock command took 8 to 14 ms inside its leader on average, and the log writers were busy for 27 to 39 s of a run with 50 s of load. The two legs
of the hosts and FUSE add an estimated 7 ms. That allows 48 to 67 cycles a second. The cycle itself was not traced there.

The trace on one machine showed four smaller losses:

| Loss | Change | Cost |
|---|---|---|
| Once a second a listing leased the hot directory. The next save lost both shortcuts and waited the lease out. | A preview starts the cooldown of its scopes | Such a directory has no pages |
| The offer waited for the leader's commit and apply | It leaves with the preview | The lease on the file begins one commit earlier |
| A save overtook the previous unlock, so its sender had no successor yet (5 of 8 examined misses of the direct handover) | The save completes the handover | One read of the lock record |
| A slow save outlasted its plan (probably the other 3) | 3 slow round trips instead of 2 | A writer without the lock can wait that much longer |

A watched entry now also goes to every follower at once, instead of 3 of 4.

`bench claims --hosts 40 --gateways 5 --stores 1 --sparse --documents 20000 --load 0.15 --object-load 0.01 --store-profile s3 --round-trip 8ms --duration 10s`, with
temporary tracing, three alternating runs on a shared machine. The hottest document had about 350 edits in each.

| | Before | After | Due to |
|---|---|---|---|
| Contended saves without a previewed result | 8, 9, 10 | 1, 0, 3 | the cooldown |
| Mean time from a save to the next direct grant, ms (the floor is 4) | 5.4, 6.5, 6.9 | 5.0, 5.0, 5.5 | the earlier offer |
| Whole edit p99, ms | 191, 412, 815 | 213, 210, 453 | |
| Floor p99, ms | 13, 20, 14 | 11, 13, 17 | |

The machine's load varied, so only the counts are firm. The other three changes were not measured alone. Together they save about 5% of a cycle here, and none
removes a round trip. That needs the CURP design above.

## Cost of a grant

The queue was one record, and each command examined every waiter. It now continues in pages of 16. `BenchmarkHandover`, one unlock and one
new waiter on a loaded machine: 33, 40 and 32 µs with 1, 400 and 10,000 waiters. A cancellation, and a waiter's query once a second, still read the whole queue.
