# Takeover of an NFS host

**Problem.** An NFS host's core runs in one gateway. Without more, that gateway's failure costs the host its locks and every file that it has open for writing, and a rolling restart does that to all hosts.

## Options

| Option | Cost | Result |
|---|---|---|
| Replicate client ids, sessions, opens and replies | A Raft write for each writable open, close and change of a name | The host notices nothing. Not built: it doubles the writes of a small file, and the core's handles would still have to be rebuilt. |
| A grace period in which only reclaims get locks | No lock for any host for a lease duration | Forbidden by the contract. |
| **Adopt the lease, and let the host reclaim** | One Raft write for each `O_TRUNC` of a saved file, and one query to each shard at a takeover | The locks are never free, and drafts continue. |

The shards already have a lease's locks and staged drafts, and the host lists its opens and locks by itself when it loses its session. The new gateway only matches the two.

- **Fencing the earlier gateway.** An adoption raises the least sequence number of the lease's request slots, so requests need no new field. The home shard records the last claimant and refuses any other a successor lease.
  Without that, a paused gateway would run its buffered removals under a new lease.
- **Which content.** A draft is labelled with the hash of its file handle. A view without a draft is trusted only if the host has had the same lease since it got the handle, and the file extends the revision in the handle.
  A truncation must therefore be staged, or later writes would land on the previous content.
- **Interrupted closes and unlocks.** Linux drops its own record before it sends CLOSE or LOCKU, reclaims nothing for them and does not repeat them. So an unreclaimed draft is published and an unreclaimed lock released.
  A host that shows no earlier session has mounted afresh, and its drafts become conflict copies.
- **The lease lasts three times `--lease`**, because an idle client notices a failure only at its next renewal, after up to 6.7 s. A working gateway still ends it after twice `--lease` of silence.
- **The client id is a hash of the owner.** With random ids, a machine that mounted two gateways would have had them take its lease from each other.

## Measured

Two Linux 6.1 hosts in one emulated guest each ran a counter under `flock`, SQLite transactions on one database, and rewrites with a read-back, while their TCP proxies changed gateways. Single runs on a loaded machine.

| Fault | Moves | Increments, acknowledged / in the file | Transactions, acknowledged / in the file | Errors |
|---|---|---|---|---|
| Connections moved, first version | 41 in 50 s | 740 / **735** | 207 / 207 | none reported |
| The same, with the revision in the handle | 37 in 50 s | 376 / 376 | 109 / 109 | 0 |
| Gateways killed, paused or stopped | 18 in 110 s | 1,330 / 1,330 | 347 / 348 | 1 |
| The same with repeated removals answered, under the race detector | 11 in 70 s | 193 / 193 | 65 / 65 | 0 |
| Connections moved, three processors, beside the other tests | 38 in 50 s | 475 / 475 | 121 / 122 | 1 |
| Connections moved, with each refusal logged: two runs on one processor, one on three | 423 in 190 s | 2,008 / 2,008 | 867 / 867 | 0 |

No run left a conflict copy.

- **The five lost increments.** The handle first had the oldest revision that the file extends, so that appends would keep it. A file whose last unlocked save was such an extension then looked changed without a lock,
  the holder's write got `EIO`, and Linux does not report that at an unlock. The handle now has the revision itself. Nothing is lost by that, since an append changes the change attribute and drops the cache anyway.
- **Each error** was an I/O error for a transaction that had committed. I take both for the repeated unlink of the journal, but could not reproduce one with a trace. Shards now store a digest with the result of a removal or a rename, and a repetition that finds no source succeeds if the
  lease has that digest. The second error followed that change. A later request could take the same slot and overwrite the result, which a test confirms, so a claimed lease now reuses a slot only after 32 others.
  Creates get no such answer: a second process of the host that asks for the same lock name would be told that it has it.

The rule for repeated removals has since been replaced: see [nfs-gaps.md](nfs-gaps.md).
