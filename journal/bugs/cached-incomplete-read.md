# A read from the page cache left no record of the writes that it missed

- **Case:** hosts/17. **Found by** the independent test of several hosts.
- **Symptom:** a consumer opened a small file, another process rewrote it, and the consumer read the old content and unlinked it. The saved rewrite was in no file.
- **Cause:** the open had filled the page cache, so no read reached the mount, and the [record](hidden-writes.md) stayed one that ignores an unlink.
- **Fix:** a hidden write invalidates the attributes of each reader. The kernel then asks for them before a cached read, and that request counts as the read.
- **Limit:** an access to a page that is already mapped sends no request.
- **Cost:** that request before each later read of such a handle. An `lseek` to the end counts as a read too. The time was not measured.
- **Test:** `TestCachedReadKeepsTheWriteThatItCouldNotSee`.
