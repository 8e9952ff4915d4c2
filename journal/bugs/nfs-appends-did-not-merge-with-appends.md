# An NFS append followed a truncation, but not another append

- **Found by** two independent testers (models).
- **Symptoms:** two hosts that appended under a lock file got `EIO` from their second turn on. Before `node finalize`, a takeover gave one of two appenders `EIO`, and after a rollback their copy had zeros.
- **Cause:** the core reported an outdated base only if its bytes were replaced. In cluster version 4, the stored end of a view lacks the mark that it merges its appends.
- **Fix:** the append of a write-only view also follows other appends if its user holds a lock, or if the view was reclaimed. In version 4, write-only opens share as in that release, and a view drops its bytes only once its snapshot is long.
- **Open:** a lock file refreshes no other descriptor. No reply can make Linux drop the pages of another inode, and advancing the view would mix them with new ones.
- **Tests:** `TestAppendsOfSeveralHostsMergeUnderALockFile`, `TestReclaimedAppenderFollowsOtherAppends`. The rules of version 4 were checked only with the previous release's binary.
