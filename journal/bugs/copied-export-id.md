# A client's copy of the export id passed for the gateway's write

- **Cases:** sync/02, history/08, sync/03, history/09, operator/14. **Found by** the independent tests of synchronization, of recorded histories and of the operator's tools.
- **Symptom:** a service read an object, appended to it, and kept its user metadata. Over a late export, that PUT was overwritten with no copy.
  With no fault, a series of such edits became conflict copies, and `restore` took one for its own result.
- **Cause:** the gateway's write is the oldest version with its export id, but the search looked only at versions of the size under test.
- **Fix:** `IsOwnWrite` examines every older version down to the one that the export replaced, and compares the size that the intent recorded.
  The lookup of a key with a pending write, `restore` and `recover` use it too; they trusted the id alone.
- **Cost:** a cached HEAD for each older version until one has the id, and one listing for a lookup that meets a pending write. Not measured.
- **Tests:** `TestEditThatCopiesTheIDOfALateExportIsImported`, `TestEditsThatCopyTheExportIDMakeNoConflictCopy`, `TestRestoreReplacesAnEditThatCopiedItsExportID`.
