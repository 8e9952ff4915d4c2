# A long synchronous append is split if its length is unknown

- **Found by** an independent tester (a model). It is open for io_uring and untraceable callers, beyond 1 MiB or 256 buffers.
- **Cause:** any request can be the last of its call, so each is saved before its reply.
- **Failed attempt:** a request of the full size was only staged, and the call was published by a shorter one, or once the mount had the lock of the kernel's inode. Appends of 8 MiB stayed whole.
  But a call of exactly 1 MiB returned before its publication. A second tester killed the mount at that moment, and found the confirmed record in a conflict copy in 3 of 4 runs. The change was undone.
- **Left to try:** gateways that append such a draft at the end of its lease. Other hosts would still see the record only after the call has returned.
- **Tests:** `TestKnownBugSynchronousAppendOfManyBuffersIsSavedInParts`, and `TestSynchronousAppendOfOneFullRequestIsPublishedAtItsReturn` for the attempt's fault.
