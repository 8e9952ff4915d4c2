# After an open that failed with `ENOTDIR`, the next open returned a replaced revision

- **Found by** an independent tester (a model).
- **Symptom:** a thread opened `page/index.html`, where `page` was a file, and then `page` with equal registers. It read the content from before another host's save.
- **Cause:** each lookup of a read-only open could answer the next one of the same call. `ENOTDIR` ends a call without a request, so the next call was taken for it.
- **Fix:** a result is kept only if the reply replaces the kernel's node, which is when the kernel repeats the lookup, and if the name is the last of the path.
- **Rejected:** the first condition alone. The kernel can have dropped an entry whose node the mount still knows.
- **Cost:** one read of the caller's path for such a reply. An open through a symlink then needs a second round trip.
- **Test:** `TestOpenAfterENOTDIRReturnsTheNewestRevision`.
