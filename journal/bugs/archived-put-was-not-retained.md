# An unread archived PUT was replaced without a copy

- **Found by** an independent tester (a model).
- **Symptom:** a program replaced a PUT with class `GLACIER`. The retained copy was dropped with a line in the log, and the bytes were only in a noncurrent version, which expires.
- **Cause:** the export of a copy omitted each archived extent, and counted an empty result as done.
- **Fix:** the command that makes a copy of an object tells that object's key. Before the key is written again, the exporter reads one byte of the object. If it is archived, the key and the copy are stuck until a restore.
- **Rejected:** the storage class of a HEAD. A restored object keeps its class.
- **Cost:** one GET for each such copy. A save over an archived PUT within its race window waits for a restore, or for a delete of the key.
- **Test:** `TestUnreadArchivedObjectStaysCurrentUntilItIsRestored`.
