# Four tests recovered from a survivor that could lag

- **Found by** `.ci/run`: `TestRacesAreDecidedAcrossRecovery` saw one more conflict copy than it expects. That repeated in 2 of 48 runs.
- **Cause:** the test killed two of three gateways right after `sync`. The third need not have the outcome of the last export yet. To `recover` that save is then unexported, and it races with the client's later PUT, so it rightly gets a copy.
- **Fix:** the test first runs `node wait`, as those of package `recovery` do. So do three others with the same omission. No assertion has changed, and other tests cover an outdated survivor. Nobody else has reviewed this change.
- **Result:** a survivor that was forced to miss the export gave the same copy. With the wait, 160 of 160 runs passed.
