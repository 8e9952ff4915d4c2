# Long names stayed stuck on MinIO and SeaweedFS

- **Found by** the run of the end-to-end tests on those stores.
- **Symptom:** a directory name of 247 to 255 bytes on MinIO, and such a file name on SeaweedFS, was accepted and never exported. So was the conflict copy of a long name on SeaweedFS.
- **Cause:** each store appends 9 bytes to that name, and has a limit of 255.
- **Fix:** create, link and rename fail with `ENAMETOOLONG` on a store that the probe finds to have that suffix. The name of a conflict copy has at most 246 bytes on every store.
- **Cost:** none in other calls.
- **Tests:** `TestLongDirectoryNameIsRefusedOnMinIO`, `TestLongFileNameIsRefusedOnSeaweedFS`.
