# `restore` left a directory with wrong permissions after the delete of a marker, and did not say so

- **Found by** an independent tester (a model), in random trees. 5 of 240 trees differed in four runs on the simulated store.
- **Symptoms and causes:**
  - In 3 trees a directory without a marker had several candidates for what it had inherited. It got the narrowest, as a
    file does, but the flag for the report was dropped.
  - In 1 a client had deleted a marker that never existed. `restore` took that for the removal of the directory, found no
    later origin, and left a `chmod` in place.
  - In 1 a directory without a marker had vanished with its last key. It returned with the owner that its parent had
    been given after its creation.
- **Fix:** such a directory gets a marker with the narrowest candidate, and `restore` names it and exits with 1.
  A delete marker without an older version counts only if
  that version can have expired, after a day.
- **Cost:** one listing for each directory without a marker whose parent's permissions have changed since its oldest key.
- **Limit:** nothing is reported for a directory that already has, or would inherit, the narrowest candidate.
- **Tests:** `internal/gateway/restore/deleted_markers_test.go`.
