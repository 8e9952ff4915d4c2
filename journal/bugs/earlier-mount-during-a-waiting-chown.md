# A mount of version 4 that connected during a waiting `chown` admitted the former owner

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** root gave a `0600` file to another user during an unsaved edit. A mount that was then rolled back, and one
  of the previous release that was then started, showed the former owner and let that user read until the save.
- **Cause:** such a mount ignores the second set of permissions. The gateway looked for one only at the time of the `chown`.
- **Fix:** in its replies to such a mount, a gateway puts root in place of an owner or group whose change waits. It leaves
  the reply to the writer's own change alone, because that mount copies it into its handle.
- **Cost:** until the save, such a mount shows root. It showed the former owner before.
- **Test:** `TestEarlierMountGetsNeitherOwnerOfAWaitingChown` covers the replies alone. The whole case needs the previous
  binary, and was run by a script: both mounts refused both users during the wait, and six edits with a `chown` on the
  earlier mount ended with the same permissions as before.
