# `fsync` succeeded although another handle's writes to the file were lost

- **Found by** an independent tester (a model).
- **Symptom:** a logger's background save met full disks. `fsync` through a second descriptor and `sync FILE` succeeded, and the record was nowhere.
- **Cause:** `Sync` visited only handles that had not failed. It learned of a loss only at the failed handle's last close.
- **Fix:** each `Sync` fails while an open handle of the file has lost changes.
- **One exception:** a handle that was opened after a reported loss, or under a later lease, can sync changes of its own. Otherwise an idle process with a fenced descriptor would stop every later commit on its host. Shared opens have no exception, because they are one writer.
- **Cost:** none on a healthy file.
- **Tests:** `TestLostChanges/sync_fails_through_any_descriptor`, `TestLostChanges/later_writer_syncs_after_the_reported_loss`.
