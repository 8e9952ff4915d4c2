# A long sequential write, and the close of fenced handles, took quadratic time

## The write

- **Found by:** an independent tester (a model). Beyond 128 GiB without a save, each `write` uploaded 4 GiB. With 256 names the threshold was 512 MiB, and 8 MiB caused 749 MiB of uploads.
- **Cause:** each chunk of 4 MiB counted as a scattered write. Above 32,768 the densest range was rewritten, which cannot join full chunks, so the next write did it again.
- **Fix:** a handle may have one further write for each chunk of its size, up to 98,304 in all. That is the most that the gateway accepts beside 65,536 unexported extents.
  A rewrite that would leave three quarters of its writes is refused with `EFBIG`. The same 8 MiB now upload 8 MiB.
- **Open:** one save still cannot write over 384 GiB, divided by the link count. An open, an export and a rename each carry a file's extents in one message of 16 MiB, and 5 TiB have 1.3 million.
  That needs extent lists in parts, or larger chunks, and neither was tried. A save in between is no solution, because it publishes half of a write.
- **Tests:** `TestSequentialWriteOf384GiBIsNeverRewritten`, `TestKnownBugOneSaveCannotWriteOver384GiB`. Neither uploads those bytes.

## The closes

- **Found by:** an independent tester (a model). Closing 18,000 fenced handles took 156 s.
- **Cause:** the lost claims were one list, which each expiry of a holder and each close copied.
- **Fix:** they are indexed by handle. The check of a change still inspects all of them.
- **Test:** `TestCloseOfAFencedHandleInspectsOnlyItsOwnClaims`.
