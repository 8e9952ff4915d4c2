# A record-lock holder read stale records of a small file

- **Found by** an independent tester (a model), without a fault. The previous release has it too.
- **Symptom:** a host had added record 1 and not saved it. Another added record 2 and changed record 0. After the export, the first host locked record 0 and read the old value.
- **Cause:** the export turns the hole at record 1 into zeros. A host compared such bytes only if they came from an object, but a gateway sends the object of a small file as inline bytes.
  So they counted as another writer's, and the handle did not advance.
- **Fix:** a host also compares the inline bytes of a small file.
- **Open, widened by the fix:** zeros that another writer has really added count as a hole, so a lock holder that has extended the file over the same bytes replaces them without a copy.
  That needs two writers of one range. Before, it happened only after the export. A tester (a model) showed it (`TestKnownBugLockedExtensionOverwritesAnotherHoldersZeros`).
- **Failed attempt:** to require other bytes of one extent on both sides of the zeros. A later save of a neighbour splits that extent, so the stale read returned under correct locking, as the same tester showed. It was undone.
- **Left to try:** a gateway that marks the inline bytes which come from an object. That would restore the earlier behaviour before an export.
- **Tests:** `TestLockAdvancesAWriterWhoseRecordIsAHoleInTheExport`, which failed before, and `TestLockAdvancesAWriterWhoseExportedHoleIsBesideANewerRecord`.
