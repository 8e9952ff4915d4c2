# Many extended attributes broke listxattr

- **Case:** a lead. **Found by** the independent test of the guards.
- **Symptom:** `listxattr` gave `E2BIG`.
- **Cause:** the limit of 64 KiB did not count the terminator of each name, as the kernel's does.
- **Fix:** a new name fails with `ENOSPC` if the list would exceed it.
- **Cost:** none.
- **Test:** `TestAllAcceptedExtendedAttributesCanBeListed`.
