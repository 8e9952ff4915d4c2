# The export of a marker dropped the permissions of an object client's marker

- **Found by** one failure of `TestRestoreUsesThePermissionsThatARewrittenMarkerKeeps` at a load average of 200: the
  directory kept `0777` after `restore` had written `0751`.
- **Cause:** all empty markers have one ETag, so `If-Match` lets an export pass over a marker that is not imported yet.
  The audit found that version, but a marker has no conflict copy, so it was dropped.
- **Rule** (`engine/shadowed_marker.go`): the audit merges the two against the marker that the export meant to replace.
  The client's owner, group and mode each apply, unless a program has changed the same one. Then the program's owner or
  group stays, which is the order in the bucket, and the mode has only the bits of both.
- **Cost:** only for such a marker, a listing and a HEAD for each version from its base upwards.

| Option | Result |
|---|---|
| The shadowed marker wins | A `chmod 700` just after a client's `0777` marker would be undone |
| A HEAD before each export of a marker | It only shortens the interval |
| Only remove the mode bits that the shadowed marker lacks (the first fix) | A `touch` dropped the client's owner |
| Order it by age, as a [skipped version](skipped-permissions.md) | A `chown` that was exported up to 5 s earlier would still drop the owner. Not built |

If the history lacks the base, or has a delete or over 64 versions above the marker, all three count as changed.

## What the explorer found

It had no permissions until this fix. With them it failed within 10,000 seeds on each of these:

| Steps | Result before | Fix |
|---|---|---|
| A gateway's delete passes over a client's marker | The marker returned, but its directory showed `root 0755` | Its attributes go to the entry too |
| A rename while the attributes of an imported marker are on their way to the entry | They were dropped, and the move copied them | The marker keeps them until the entry answers |
| A `touch` or `chmod` crosses that message | The mount had the client's permissions, and the bucket the former ones | The marker ignores changes until that answer, and then exports it |
| A plain marker is imported over an unexported `chmod`, and the directory moves | The copy stated the mode from before the `chmod` | That import exports the entry's permissions |
| Two markers, each below an export | The merge of the first counted as a program's change | Only a `chmod` or `chown` counts |

I first repaired the crossing by sending the attributes again. The stale export in between then became the base of the
next merge, so the marker now waits. That costs one more message for each imported marker.

**Tests:** `test/permissions/shadowed_markers_test.go`, which fails before, and `engine/permissions_test.go`. The
message's two races are forced only in the explorer.
