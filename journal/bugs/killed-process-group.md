# A killed process group published half of a child's rewrite

- **Case:** calls/07. **Found by** the independent test of system calls.
- **Symptom:** a parent held a lock, and its child rewrote a file through an inherited descriptor. After a kill of both, the half had replaced the file.
- **Cause:** the mount learned of a kill only from the writer's own close. The parent's unlock or `fsync` could save the handle first.
- **Fix:** each save of a rewrite checks its writers for a pending fatal signal. The writers may not have their signal yet, so the unlock at a killed
  holder's exit also leaves a rewrite of other processes to their own close. The model of the differential test had required that save, and now requires its absence.
- **Failed attempt:** turning every such rewrite into a conflict copy also hit children that survived and finished it.
- **Cost:** two reads of `/proc` for each writer at such a save. The time was not measured.
- **Tests:** `TestUnlockOfKilledHolderDoesNotPublishRewriteOfItsChild`, `TestSaveDoesNotPublishRewriteOfProcessWithFatalSignal`.
