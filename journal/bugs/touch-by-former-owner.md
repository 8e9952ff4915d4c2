# A former owner could still set a file's times

- **Case:** apps/12. **Found by** the independent test of applications.
- **Symptom:** after another host's `chown`, `futimens(descriptor, NULL)` by the former owner succeeded, and `fchmod` by the new owner gave `EPERM`.
- **Cause:** the kernel checks these calls against the owner that it has cached, without a GETATTR. The mount checked again only the changes that need ownership.
- **Fix:** before it sets the times to the present, the mount reads the current permissions, and requires ownership or write permission.
- **Open:** the kernel refuses the new owner without any request, and no notification replaces a cached owner. An `fstat` ends that.
  With the mount process stopped, the `fchmod` still failed within 0.1 ms, so no reply of the mount can correct it. A `chown` would have to wait for every host that has the file open, which no gateway records.
  `fuse_do_setattr` omits that check only on a mount without `default_permissions`, where the mount would have to make every permission check itself, also for cached lookups.
- **Cost:** one more request for each such call by a user other than root, unless the descriptor is writable, as that of `touch` is.
- **Tests:** `TestTouchThroughADescriptorNeedsTheCurrentPermissions`, `TestKnownBugNewOwnerCannotChangeAFileThroughAnOlderDescriptor`.
