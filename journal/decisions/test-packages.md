# Packages of the end-to-end tests

## Problem

`test/` was one package of 250 files, many named after a bug, and `gateway/admin` held status, recovery and restore.

## The fixture

| Option | Why not |
|---|---|
| A copy of the fixture in each package | 1,800 lines, eight times |
| Export every helper | 79 methods have users in only one package. They became functions of that package |
| Export what two packages use, from `internal/testing/e2e` | Chosen. `admintest` does the same for `admin`, `recovery` and `restore` |

A program computed the users of each declaration and rewrote the names. `go test -list` gave the same tests before and after.
The extraction, the move, the wrapping and the merging of small files are separate commits, so `git log --follow` crosses the move.

`test/idle` stays a package: its tests sleep for 220 s, and in a large package they could start last.
`test/guards` stays too: it speaks the mount protocol, and uses nothing of the fixture.

## The number of clusters

`go test` applies `-parallel` to each package. Eleven packages in place of two could have run 352 clusters on 32 cores, not 64.

| Option | Why not |
|---|---|
| `-p 1`, or a lock for each package | Each package ends with a few long tests on idle cores |
| A fixed share for each package | The largest one would run alone at the end, on its share |
| One pool of slots for all packages of a `go test` command | Chosen: `devclustertest.AcquireSlot`. The limit is now 32 |

A slot is an abstract socket name, so a killed test leaves nothing behind. Each package still links the product once, and has its own shared cluster.
On an external store those clusters would contend for one prefix, so such a run needs `-p 1`.

## Line length

The linter allows 120 columns, with a tab as one. About 2,800 longer lines were wrapped by a program, and embedded scripts by hand.
Its first version dropped code from lines with a function literal, which the compiler caught before a commit. It then compared the characters of each file before and after.

## Failures on a starved machine

`TestClaimsSurviveLossOfGatewayAndStoreNode` had once reported violations of P3, with no record of the cause.

| Copies of the test | Runs | Result |
|---|---|---|
| 4 on 4 cores, beside other work | 73 | All pass |
| 16 on 4 cores | 17 | 16 fail with violations of P3. In each, the simulated store logs failed requests; in 11, that a node does not answer pings |
| 4 on 1 core | 4 | 3 fail because actions start too late. No violation |
| 6 on 1 core, and on 4 once the violations appear | 6 | 4 fail while they prepare their documents. 2 have 155 violations of P3, and then a correct final state within 11 s |

The test kills one of three store nodes. The two starved survivors then fail requests for over 60 s, so no save reaches the bucket in that time.
P3 holds only for a healthy system, and the final comparison found every acknowledged write. The test keeps its limits, so a quarter of a core is too little for it.
The original failure left no log, so it is only probable that it had this cause. No cluster timed out at its start in these runs.

Beside the 16 copies, `TestKnownBugKillOfAnIdleForkMakesItsParentsStoresAConflictCopy` showed its bug in 16 of 16 runs.

## Data directories of earlier versions

The archives in `test/formats` had kills, unexported saves and conflict copies, but their directories were renamed before any export, so no object moved.
`testdata/moves` adds one archive each from 0700cb2, 02de6a0 and af914e5. Each was killed with keys that were moved, copied but not deleted, and not yet copied;
with an edit, a rename and a removal among the last; and with an unexported conflict copy. All three opened whole, and their moves finished. They have one gateway.

Code that only replays old logs is in files named `*_replay.go`. Other files have 97 tests of the cluster version, and no branch for older versions over two lines.
