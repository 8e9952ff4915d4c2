# A moved directory left its former marker in the bucket

- **Found by** the engine's simulation: seed 377188 with clock steps, and 495654 with late writes.
- **Symptom:** the audit restored an object with a body at the key of a directory that was moving there. The marker at the directory's former key was never deleted.
- **Cause:** the body takes the place of the marker, which therefore has no export that would release its former key. An ordinary import handles that, and the audit did not.
- **Fix:** the audit releases it in the same way. It costs nothing.
- **Test:** the scenario "upload below the delete of a marker that moves back" of `TestRacesFollowTheConflictRule`. No test runs the case on real processes.
