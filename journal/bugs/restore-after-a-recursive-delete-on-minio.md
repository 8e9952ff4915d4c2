# On MinIO, `restore` after a client's recursive delete opened a private directory

- **Found by** an independent tester (a model).
- **Symptom:** a client deleted every key below a `0700` directory. `restore` made it `0755` and root's, and exited with 0.
- **Cause:** MinIO deletes a marker permanently, and a gateway recorded one only before its own change.
- **Fix:** a gateway also records each marker that it writes there. The import of a client's delete makes that a
  replaced marker, which `restore` already reads. It exposes no more than the directory does at that time.
- **Rejected:** letting `restore` read the first record. It has no end, so a prefix that was deleted and used again would
  get its former owner back. Recording only at the import, which knows no time at which the marker was written. Not built.
- **Cost:** on MinIO one PUT for each marker that a gateway writes, and up to two HEADs and a PUT for each imported delete of one.
- **Limits:** a marker of an earlier release has no record until the directory's next change. Neither has the delete
  that only a new cluster sees.
- **Test:** `TestRestoreAfterARecursiveDeleteKeepsADirectoryPrivateOnMinIO`.
