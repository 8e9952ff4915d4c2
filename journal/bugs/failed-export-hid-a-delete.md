# After a failed export, a PUT and a delete had no effect

- **Found by** an independent tester (a model).
- **Symptom:** the first export of a file got status 500. A client wrote and deleted the key, with late events. The repeated export took the name, so the deleted key returned.
- **Cause:** the audit of delete markers skipped each key with an abandoned write, because the marker of an abandoned delete looks like a client's. That included abandoned PUTs, and lasted for ever.
- **Fix:** it skips only a deleted version that is itself an abandoned write, or that an abandoned delete can have removed.
- **Cost:** a listing for an unknown marker of such a key, and a HEAD if it finds a deleted version.
- **Tests:** `TestFileWhoseFirstExportHasFailedLosesToAPutAndDelete`, `TestRandomSchedulesWithChecksOfNamesAndLateWritesKeepPromises`.
