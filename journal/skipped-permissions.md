# Two PUTs in quick succession lost the permissions of the first

- **Case:** objects/07. **Found by** the independent test of object clients.
- **Symptom:** a PUT with mode `0600`, and one without attributes before its import, left a `root 0644` file for good.
- **Cause:** an import reads only the current version.
- **Fix:** if that lacks a permission, the import reads each other version that an event or a scan names and the key's record does not know. If one states that permission, the older versions supply it.
  An event that arrives after the import corrects the file, unless a program has made the last change or renamed it. [A version that can precede a `chmod` never opens it](late-event-of-a-group-writable-version.md).
- **Failed attempt:** trusting the whole history (retest-sync/01, from the independent retest). A late event then reverted a `chmod 600` that had lost a race, or whose export had no room for it.
  An import now takes only the versions above its base as they are. An older one can still undo such a `chmod` or `chown` if that opens the file to nobody.
- **Rejected:** a version listing for every PUT without attributes, which would double the requests of most imports. Marking the entry as unread again would let its next `stat` undo an `fchmod`.
- **Open:** if a check without a listing, or the second event, causes the import, the file is open until the first event arrives. It stays open if that is lost, or if there is no feed and [the key was imported before](new-prefix-without-a-feed.md).
- **Cost:** a HEAD for each skipped version of a key whose current one lacks permissions.
- **Tests:** `TestPutKeepsThePermissionsOfASkippedVersion`, `TestLateEventOfAnOlderVersionRevertsNoChmod`, `TestKnownBugSkippedVersionWithoutAnEventLosesItsPermissions`.
