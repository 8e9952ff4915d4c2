# SQLite ignored a hot journal whose stat had timed out

- **Case:** lock-changes/04. **Found by** the independent test of the lock changes.
- **Symptom:** after a failed commit, the next connection read the uncommitted pages, and its write made them permanent. No call reported an error.
- **Cause:** SQLite takes any error of that `stat` for an absent journal. The outage began just after its lock, outlasted `--timeout`, and ended before the next call timed out. The lock was still in force.
- **Open:** no fix was built. A lock holder's lookup could wait without a limit, or its timeout could fence the holder. Either changes what every lock holder gets in an outage.
- **Test:** `TestKnownBugLockHolderContinuesAfterItsLookupHasTimedOut` makes SQLite's calls, without SQLite.
