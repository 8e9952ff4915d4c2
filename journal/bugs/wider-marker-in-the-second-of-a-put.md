# A wider marker opened a file that was written just before it

- **Symptom:** a PUT into a `0700` directory was imported as `0600`. A `0755` marker followed in the same second, and the file became `0644` (2 of 12 runs).
- **Cause:** events are unordered, so the import of a marker corrects each key that was imported after the marker's `LastModified`. That time has whole seconds, and errs on the early side.
- **Fix:** the correction also carries the latest time at which the marker can have appeared. It is derived from the marker's age on the store's clock, so the two clocks need not agree.
  A key that was imported between the two times gets the permissions that expose it under neither marker.

| Option | Result |
|---|---|
| Compare the sequencers of the two events | They order one key only |
| Compare the events' times, which have milliseconds | A lookup or the scan can import either key without its event |
| Fail closed within the second | Chosen. It was thought to narrow the files of a new public directory, but the import that creates a directory reads its marker first, so those need no correction |

What remains: a marker widens an existing directory, a PUT follows within about 1 s, and its event overtakes the marker's. That file keeps the narrower mode.

`TestWiderMarkerDirectlyAfterAPutLeavesItsFilePrivate` failed before. `TestWiderMarkerOfAnObjectClientLeavesRecords` no longer waits for the next second.
