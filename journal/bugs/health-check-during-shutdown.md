# A health check could dereference nil while a gateway stopped

- **Found by** the race detector, in `TestEveryFounderCanBeReplacedUnderLoad` and `TestRollingRestartFailsNoCallAndRestoresLeaderBalance`. These are its tests.
- **Cause:** closing the storage cleared a pointer that the check for a full disk reads from other goroutines.
- **Fix:** only the quarantine of corrupt files, which precedes those goroutines, clears it.
- **Cost:** none.
