# A long synchronous append is split if its length is unknown

- **Found by** an independent tester (a model). It is open for io_uring and untraceable callers, beyond 1 MiB or 256 buffers.
- **Cause:** any request can be the last of its call, so each is saved before its reply.
- **Failed attempt:** a request of the full size was only staged, and the call was published by a shorter one, or once the mount had the lock of the kernel's inode. Appends of 8 MiB stayed whole.
  But a call of exactly 1 MiB returned before its publication. A second tester killed the mount at that moment, and found the confirmed record in a conflict copy in 3 of 4 runs. The change was undone.
- **Proof that the mount alone cannot fix it:** take a call that ends with its first request, and a longer one with the same first request. The first must be published before the reply, since it then returns. The second must not be.
  The kernel holds the inode's lock until that reply in both, and the mount cannot read either call, so nothing tells them apart. An error is safe for both, but would refuse each such synchronous append of 256 bytes or more.
- **Left to try:** gateways that append such a draft at the end of its lease. Other hosts would still see the record only after the call has returned.
- **Tests:** `TestKnownBugSynchronousAppendOfManyBuffersIsSavedInParts`, and `TestSynchronousAppendOfOneFullRequestIsPublishedAtItsReturn` for the attempt's fault.
