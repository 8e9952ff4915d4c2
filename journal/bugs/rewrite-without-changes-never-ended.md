# A handle stayed in its rewrite, and read old content under every later lock

- **Found by** an independent tester (a model).
- **Symptom:** under a lock file, a program opened its data with `O_TRUNC`, and a child filled it by name. At the next lock the handle missed another host's edit, and its own became a conflict copy.
- **Cause:** the child's save left the handle nothing to save, so its rewrite never ended, and a rewrite never advances.
- **Fix:** the unlock ends each rewrite that began under it, also one without changes.
- **Cost:** none.
- **Test:** `TestGuards/unlock_ends_a_rewrite_that_a_child_has_saved`.
