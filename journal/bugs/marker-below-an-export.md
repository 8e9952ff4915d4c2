# The export of a marker dropped the mode of an object client's marker

- **Found by** one failure of `TestRestoreUsesThePermissionsThatARewrittenMarkerKeeps` at a load average of 200: the directory kept `0777` after `restore` had written `0751`.
  120 repetitions passed, so that run's cause is inferred from the code. The new test forces the order, and failed before.
- **Cause:** all empty markers have one ETag, so `If-Match` lets an export pass over a marker that is not imported yet. The audit found that version, but a marker has no conflict copy, so it was dropped.
  The gateway exports a marker by itself shortly after a plain PUT over one with permissions, as in that test.
- **Fix:** the directory loses the mode bits that the shadowed marker lacks, and its marker is exported again.

| Option | Why not |
|---|---|
| The shadowed marker wins | A `chmod 700` just after a client's `0777` marker would be undone |
| A HEAD before each export of a marker | It only shortens the interval |

The owner and group of such a marker are still dropped: nothing orders them against a `chown`, and two owners have no intersection.
