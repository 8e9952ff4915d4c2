# A killed mount can need umount -f

- **Case:** K15, from [the known windows](mount-snapshots.md#known-windows). It stays open.
- **Cause:** a notification waits uninterruptibly for a page that a request has locked, and its thread keeps the device open.
- **Not tried:** sending notifications from a second process. The test aims at the window, but the bug showed in none of four runs.
  That process would hold the device open itself, so it would also have to abort the connection through `/sys/fs/fuse/connections` when the mount dies.
  Without a reproduction, such a change to every notification could not be shown to help.
- **Test:** `TestKnownBugMountThatIsKilledDuringANotificationKeepsItsCallers`.
