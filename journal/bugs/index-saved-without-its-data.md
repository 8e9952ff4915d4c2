# An unlock saved an index whose data file was refused

- **Found by** an independent tester (a model), from reading. The tests below confirmed it.
- **Symptom:** the unlock failed, but the next holder found an index that pointed at data that no file had. A refused edit also stayed in its handle, and a later `fsync` saved it after the lock had passed on.
- **Cause:** the unlock tried each protected handle whatever the earlier ones had returned, and left refused changes as they were.
- **Fix:** a refusal at an unlock fails that handle, unless it only appends. If it belongs to another file, the locked file's changes fail too. A downgrade stops at the first refusal, and keeps its lock.
- **Not changed:** an edit that loses a race has a conflict copy, and stops no other save. With shared opens an unlock saves unrelated files, so only the locked one fails.
- **Cost:** after an unlock that fails with `ENOSPC`, the program must open those files again.
- **Tests:** `TestLostChanges/unlock_does_not_save_the_index_of_lost_data`, `TestLostChanges/refused_edit_is_not_saved_after_the_unlock`.
