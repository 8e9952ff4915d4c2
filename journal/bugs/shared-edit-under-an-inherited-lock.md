# With shared opens, an edit under `flock(1)` had no guard

- **Found by** an independent tester (a model).
- **Symptom:** a reader on another mount kept the old content under that lock.
- **Cause:** a shared handle listed only the locks of its writers themselves.
- **Fix:** it lists those of their ancestors and the inherited ones, like any other handle. The lock of any one writer still counts.
- **Cost:** a save reads the ancestors of a writer from `/proc` while the host has a lock on another file.
- **Test:** `TestGuards/shared_edit_has_the_guard_of_an_ancestor`.
