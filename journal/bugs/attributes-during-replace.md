# chmod and getxattr gave ENOENT for a name that always existed

- **Case:** locks/19. **Found by** the independent test of the locks.
- **Symptom:** up to 20% of the calls failed while another host replaced the file by rename.
- **Cause:** the inode of the lookup was gone when the next request arrived.
- **Fix:** a change that follows a lookup counts as made just before the replacement. A read looks the name up again. `ESTALE` would not do, since the kernel retries only once.
- **Cost:** two more requests for such a read.
- **Tests:** `TestAttributeCallsSucceedWhileAnotherHostReplacesTheFile`.
