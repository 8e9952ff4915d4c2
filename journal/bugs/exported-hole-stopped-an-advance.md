# A record-lock holder read stale records of a small file

- **Found by** an independent tester (a model), without a fault. The previous release has it too.
- **Symptom:** a host had added record 1 and not saved it. Another added record 2 and changed record 0. After the export, the first host locked record 0 and read the old value.
- **Cause:** the export turns the hole at record 1 into zeros. A host compared such bytes only if they came from an object, but a gateway sends the object of a small file as inline bytes.
  So they counted as another writer's, and the handle did not advance.
- **Fix:** a host also compares the inline bytes of a small file, if one extent has other bytes on both sides of them, as around an exported hole.
- **Regression** of a first fix without that condition, found by a tester (a model): a locked write replaced another holder's record of zeros without a copy (`TestLockedRecordDoesNotOverwriteAnotherHoldersZeros`).
- **Cost:** zeros in the middle of another writer's extension of a small file no longer count as a change. After an export they never did.
- **Test:** `TestLockAdvancesAWriterWhoseRecordIsAHoleInTheExport`, which failed before.
