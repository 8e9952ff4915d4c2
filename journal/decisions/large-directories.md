# Large directories that are not imported

## Problem

The first listing of a directory ran under its caller's deadline and began at the first key each time. A directory of 1.25 million claims gave
`EIO` in 7 of 7 attempts, and three attempts sent 3,308 requests for 1,250 pages. A stored marker and empty pages ended those failures, but the first entry still came
after the last page of keys. The rename of an unimported tree failed twice: once during the import, and once while it walked the tree to check the length of each key.

## The listing

| Option | Verdict |
|---|---|
| Continue in the background after the caller has gone | The caller still fails, and nothing bounds the work that nobody waits for |
| Keep the position in the leader's memory | A failover starts again |
| Store the marker with each page, and answer with an empty page | No timeout and no extra commit. Kept for a strict mount, which compares the whole directory first |
| Serve only the names that no later key can precede | Names sort differently from keys: the directory `scan` comes after `scan-1`, and an escaped name replaces `.` by `%2E`. So the bound stops at the first `-` or `.`, and a directory of `scan-N.pdf` never advances |
| Probe for each such directory | Up to 5 more listings for each page, and no request finds an escaped name by its suffix |
| **Serve each page at once, and list the rare late names last** | Exact for any keys, with no request. The order is a property of the directory, so a cursor stays one name, as NFS needs |

A random test with directories, aliases and escaped names checks that three readers at different positions get each name once.

Each listed entry also cost a HEAD before `readdir` showed it. A directory of several pages now shows it as it shows an unverified one, and sequential stats read 256 ahead.
Smaller directories keep their batch of HEADs, so the claims workload sends no new request.

`rmdir`, and a rename over a directory, stop listing at the first entry.

## The rename

The host polls the import before it sends the rename, and each progress restarts its timeout. An answer "not yet" to the rename itself was rejected: an earlier attempt
of the same request can still apply, so the host could not start again. The import records its longest key, which replaces the walk unless a key is near the limit.

## Measurement

`bench large-directory --kill-gateways --stores 1`, one run on 3 busy cores, in which each of the 3 gateways was killed once: the first of 1.25 million entries came after 74 ms and the last after 91 s.
No read waited more than 1.0 s. The 1,250 pages took 1,279 listings of versions, and no HEAD.

With `--rename --seed-objects 200000000` and a timeout of 10 s, the rename of 1.25 million unimported files succeeded at its first attempt, and the listing was right. The run then failed:
a read in the moving tree timed out, while the move, `verify` and a build shared those cores.
Alone, with the default timeout and `--kill-gateways`, that rename took 37 s, the listing of its 125,000 claims 50 s beside the move, and every check passed.
