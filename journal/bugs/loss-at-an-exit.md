# `cmd > tmp && mv tmp doc` replaced the document although the output was lost

- **Found by** the fixer of the failed rename, from reading. The test confirmed it.
- **Cause:** the save failed at the command's exit, where no program sees the result. That still counted as reported, and the handle was gone before the rename.
- **Fix:** the host remembers such a loss for its file. The next `fsync`, rename or link of it fails once, unless the host has saved the file since.
- **Cost:** a table of at most 4,096 files. A further loss displaces one.
- **Test:** `TestLostChanges/loss_at_an_exit_fails_the_next_call`.
