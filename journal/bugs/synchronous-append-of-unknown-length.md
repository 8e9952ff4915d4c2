# A synchronous append of over 1 MiB was split if its length was unknown

- **Found by** an independent tester (a model). It was a documented limit for io_uring and untraceable callers.
- **Cause:** any request could be the last of its call, so each was saved before its reply.
- **Fix:** a request of the full size is only staged, which makes it durable. The call is published by its last, shorter request, or as soon as the mount gets the lock of the kernel's inode.
- **Open:** a `writev` of over 256 short buffers. Its requests look like whole calls, so staging them would publish each synchronous append of over 256 bytes only after its return.
- **Cost:** such a call whose last request has the full size is durable at its return, and visible to other hosts one round trip later.
- **Tests:** `TestLongSynchronousAppendOfAnUntraceableCallerIsPublishedWhole`, `TestKnownBugSynchronousAppendOfManyBuffersIsSavedInParts`.
