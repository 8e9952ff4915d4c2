# `restore` silently gave an upload or an implicit directory other permissions

**Found by** seed 9080 of the permission model, in 2 of 4 runs, and by an independent tester's (a model's) random trees.

| Symptom | Cause | Fix |
|---|---|---|
| An upload got the permissions that its directory received just after it | A marker of the same second counted as older | Both markers are candidates. The result exposes neither, and the key is reported. A change that would have exposed the key has left a record, so it needs no report |
| An upload got the wider permissions from before a `chmod` | The export of the marker followed the upload | The time of the change comes from the marker's former permissions |
| An implicit directory got its parent's later permissions | It was dated by its first selected key | It is dated by its oldest key since it was last empty |
| A recreated directory got the owner of its deleted marker | One key that outlived the delete sufficed | The keys must leave no gap up to the requested time |

The last two were 3 of 120 random trees with frequent deletes of markers. The first is the guessed cause of seed 9080. That
seed depends on timing, so only the directed test confirms the mechanism.

**Cost:** two HEADs for each restored upload whose directory got a marker in the minute after it, and a listing for each
implicit directory. An upload within 2 s of a `chown` or a restricting `chmod` of its directory makes the first `restore` exit with 1.

**Open:** a directory whose marker states no permissions and has been moved is restored with those of its new parent, without
a report (1 of 60 trees). The move copies such a marker as it is. No fix was tried, and an expected failure shows it.

**Tests:** `restore/unordered_test.go`.
