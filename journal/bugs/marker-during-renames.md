# A directory and its marker differ after racing renames

- **Found by** seed 1656054 of the engine's simulation. **Open.** It was not shown on real processes, and commit 0d16a283 has it too.
- **Symptom:** a client writes the markers `e/` and `d/`, the latter twice, while a program renames `d` onto `e` twice. The mount then has the permissions of the last `d/`, and the marker `e/` has the defaults, which are more open.
  A new cluster would use those.
- **Cause:** not traced. The import of the last marker is delivered while the directory's entry is being renamed.
- **Test:** `TestKnownBugDirectoryDiffersFromItsMarkerAfterRacingRenames`.
