# Restoring the round trips of each action

## Problem

`bench round-trips --stores 1`, in round trips of 20 ms for an active and an idle host. One run for each column, on a busy machine. Whole numbers are shown.

| Action | Target | New client core | Resolver's leases, prefix check | `fstat` from a page | Early checks |
|---|---|---|---|---|---|
| List, with the `fstat` of `opendir` | 1; 2 | 4; 4 or 5 | | 1; 2 | 1; 2 |
| Unlink | 3; 4 | 4; 7 | 3; 4 | 3; 4 | 3; 4 |
| Rename | 3; 4 | 4; 7 | 4; 5 | 4; 5 | 3; 4 |
| Locked edit | 6; 7 | 7; 8 | 7; 8 | 7; 8 | 6; 7 |
| Replace | 8; 9 | 12; 13 | 9; 10 | 9; 10 | 8; 9 |

`stat`, read and create met their targets throughout. One run showed 4 for an idle host's read, and the others 3.

## Causes

- A gateway without imports had let its own directory leases lapse, and looked up each directory of the path in turn. It now renews those that it has used in the last 40 s.
- A command that makes a retained copy first failed in order to ask for the current prefix. The gateway now checks that beforehand, if it needs no wait.
- The `fstat` of `opendir` asked two shards in sequence, and the page had expired by then. The benchmark made no `fstat`, so it showed 1 where `ls` took 4.
- A rename must see a delete that precedes it, and a writer must start from the current version. Each needs a HEAD that begins during the system call.

## Options for that HEAD

| Option | Result |
|---|---|
| In parallel with the rename's commit | A crash between the two loses the check, and timestamps of 1 s cannot order a delete against the rename afterwards. |
| Send the lookup of the file with that of its directory, as the former mount did | The reply would bypass the client core's wait for its own pending saves. |
| Start only the HEAD early, and let the later request wait for it by id | Chosen. Every answer still comes from an ordinary request, and a missing check is made then. |

A check must not serve a later system call. Each open and each rename looks its file up, and that lookup replaces the thread's check. One gap remains: a call that fails in the kernel between
the lookups of the directory and of the file, followed within 20 ms by an identical call that succeeds. Its check can then be older than the call by that time and half a round trip.

Only gateways that are over 0.9 ms away get early checks, since the path must be read from the caller's memory.

## The check in CI

`TestActionsMeetTheirRoundTripTargets` counts calls, commands and HEADs. Background work can only add to them, so it repeats an action until one sample is within its target.
It assumes that a page and an early check overlap their lookup; only the benchmark shows that they do.
