# The pace and the cost of a large move

## Problem

A move grew to thousands of concurrent keys unless the store answered `SlowDown`. They queued in the store, in Raft and in the appliers, and other documents waited there too.
Each file also cost 3 HEADs: one for an earlier delete of the old key, one for the metadata, and one before the delete.

## Changes

- **The duration of moves limits their number.** It sees every queue that they share with others, whichever is the bottleneck. The gate for background work sees only the gateway's own run queue, and alone it left p99 at 2 to 3 s.
  The baseline rises only after 2 s at the least concurrency. One that expired with time would ratchet up during a long move.
- **The first HEAD supplies the metadata.** A copy that another gateway sends still makes its own, so a flat directory keeps 3.
- **The delete of an old key no longer resolves its directory** to spare a check for lost events. That prefix is in no cache, so it was a call for each file.

`bench rename --files 50000 --hosts 2 --stores 1 --write-rate 100`, on 4 cores that other work shared. The times per file fell together with the machine's load, so only the counts and the lags are a result. The changes were not measured alone.

| | Tree, before (3 runs) | Tree, after | Flat, before | Flat, after |
|---|---|---|---|---|
| Files/s | 1,470 (60,000 files), 2,120, 2,680 | 2,190 | 2,370 | 2,810 |
| Gateway µs per file | 1,353, 1,157, 879 | 857 | 952 | 724 |
| Store µs per file, one node | 451, 406, 330 | 317 | 397 | 330 |
| HEADs per file | 3.27, 3.22, 3.15 | 2.13 | 3.08 | 3.04 |
| Export of other documents, p99 in s | 4.5, 3.3, 2.1 | 0.73 | 1.7 | 0.38 |
| Their import, p99 in s | 6.3, 2.8, 2.1 | 0.76 | 1.7 | 0.64 |

Against the quietest earlier run, the tree moves 18% slower: that is the price of the short queues.

## The target is missed

3 million files in 90 s on 32 cores permit about 900 µs per file for gateways and store together, and the study aimed at 700. They take 1,050 to 1,170 here, with one store node.
The profile is flat: bucket requests 28%, appliers 9%, queries 8%, flushes 4%, events 5%, allocation 15% across those.

A later profile of 80,000 files had 840 µs in the gateways and 320 µs in the store. Its largest avoidable part was
`encoding/xml` for the response of each copy, 2.4% of the gateways' time, which the scanner of listings now reads. The
gain is below the noise of a run. The HEAD before each delete is about 7%, and the response of `DeleteObjects` 1.6%.

On a quiet 32-core machine at `6df04447`, `bench rename --files 3000000 --hosts 8 --stores 1 --write-rate 1000` kept 24
cores busy, and was stopped after 360 s. That time includes the upload and any final check, so it gave no figure.

| Option | Why not |
|---|---|
| Replace the HEAD before a delete with listings | A listing costs as much as 12 HEADs, and a claim has 10 files. It would gain only for a flat directory. |
| Drop that HEAD | An upload that both sides delete would return as a conflict copy; see `delete-by-both-sides.md`. |
| One intent and one cursor for 1,000 keys | It is a second export protocol beside that of the key table, with its own unknown outcomes, audits and races. Not tried. |
