# The calls of one action

## Problem

An action sent about 2 calls, and each costs a mount about 100 µs and the gateways about 50. The budget allows one lookup.

## Changes

Calls during 11 s of `bench claims --in-process-hosts 400 --sparse --documents 100000 --action-rates stat=10000 --duration 15s`, one run each. The last column is from a run at 12,000/s, scaled.

| | Before | Attached renewals, no pages nearby | Only last names |
|---|---|---|---|
| Lookups | 169,000 | 195,000 | 189,000 |
| Pages | 68,000 | 0 | 0 |
| Reports of used names | 12,000 | 11,000 | 4 |
| Calls per action | 2.3 | 1.9 | 1.7 |
| Gateway µs per action, before the poller | 152 | 150 | |

- **Renewals travel with lookups,** at most every 0.25 s for each gateway. By themselves they save no call at this rate, since lookups had renewed most leases. They keep the remaining
  time of each lease high, which is how long the kernel may cache an entry.
- **No pages from near gateways.** Most were refused or unused. Dropping them did not lower the gateways' CPU beyond the noise, but writers no longer wait for their leases.
- **Only the last directory of a path is checked for lost events.** The contract covers files that are looked up and directories that are listed. Each ancestor had cost a report
  and requests to the bucket. A directory below which no lookup follows within the same 0.6 s is still reported, so `stat` of a directory heals as before.
- **The probe that shows a gateway's survival** is omitted if a later answer has shown it.

## What remains: 0.7 lookups of directories

These runs are cold. Each claim that a host has not used needs a lookup at its parent's shard, and then one at its own. A simulation of the workload gives 0.47 per action with
entries that last 60 s, and 0.23 in the steady state. None of these was built:

| Option | Why not |
|---|---|
| Send each host the 2,000 most popular claims | Estimated to save 8 µs per file operation in a run of 60 s, and less later. |
| Let the claim's own gateway answer both names, under the lease of its resolver | It needs the path from `/proc` at each cold directory, and a proof that two lookups belong to one system call before a `stat` may rely on it. |
| Leases of 10 s for the upper levels | It halves the kernel's directory lookups in the simulation, but a rename would wait that long for a paused host, and any `rmdir` after a failover. |

## Built and removed

Commit f5d82c0 has `CheckPath`, which validates the ancestors of kernel entries that outlive their lease, and recalls to holders without a lease. The mount instead limits
each entry to its lease ([cached-directory-entries.md](cached-directory-entries.md)), which needs neither.

That design needs the times of cached directories to be pushed, since the kernel answers their `stat`. At 1x that is an estimated 2,600 changes a second for each host, or 3% of its budget.
A shard's log holds 8,192 changes, so at that load a host that is idle for over 10 s loses its cache of the shard.
