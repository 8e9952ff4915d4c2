# One failing key made its directory unlistable

- **Case:** connectors/05, sync/19. **Found by** the independent tests of synchronization and of the connectors.
- **Symptom:** with status 500 for one HEAD, `readdir` failed after 60 s, and `status` named no key.
- **Cause:** a page was stored only if every HEAD succeeded, and those requests bypassed the accounting of stuck keys.
- **Fix:** the other results are stored. The failing entry is listed without a type, and a background import of its key reports it as stuck.
- **Cost:** each `stat` of that name still fails, after the mount's timeout.
- **Tests:** `TestFailingKeyIsListedAndReported`.
