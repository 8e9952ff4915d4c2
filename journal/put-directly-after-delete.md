# A PUT directly after a delete keeps the former mode

- **Case:** review/02. **Found by** the independent test of object writes, once, and reproduced by the [fourth review of the checks](fourth-review-of-changed-checks.md). It is open.
- **How it showed:** an object client deletes a file with mode `0666` in a directory with mode `0700`, and at once writes the key again without attributes.
  The new file has mode `0666` instead of the inherited `0600`, also after `sync`. That showed in 5 of 5 runs with a stalled feed, and in 5 of 5 without a fault.
  With a `sync` between the two requests, all 5 runs gave `0600`.
- **Cause:** not traced. Probably one import covers both requests, and treats the PUT as a replacement of the file.
- **Fix:** none was attempted.
- **Test:** `TestKnownBugPutDirectlyAfterADeleteKeepsTheFormerMode`, which logs.
