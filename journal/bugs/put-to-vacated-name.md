# A PUT to a vacated name dropped the previous PUT

- **Case:** core/05. **Found by** the independent test of the core.
- **Symptom:** an editor read `doc`, a PUT landed, and the editor renamed `doc` to `doc~`. A second PUT created `doc`, and the editor wrote `doc` and removed `doc~`. The first PUT was in no file.
- **Cause:** a name remembered only its last object write, although the second PUT had not replaced the first.
- **Fix:** an import to a key without an object keeps the name's earlier object writes. A replacement that races with the last one also preserves each that it can have missed.
- **Regression:** the first fix also restored objects that `rm` had removed long before (gateway-fixes/05, found by the independent retest).
- **Limit:** a name remembers 3 earlier writes, for a day after a rename and for 5 s after an unlink, by the leaders' wall clocks.
- **Cost:** up to 3 more object references in such an entry. A stale writer can get a needless copy of a file that another program has taken away.
  If it also removes the backup itself, the first PUT can get two copies.
- **Tests:** `TestPutToTheVacantNameOfABackupSaveKeepsTheEarlierPut`, `TestRenameThatLosesToAPutRestoresNoRemovedObject`.
