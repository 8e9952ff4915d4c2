# rsync skipped the edit of a file whose mtime was in the future

- **Case:** apps/09. **Found by** the independent test of ordinary programs.
- **Symptom:** an edit that kept the size advanced such an mtime by 1 ns, and `rsync` compares seconds.
- **Cause:** a save never lowers the mtime, because the hosts' clocks need not agree.
- **Fix:** an mtime that is over 2 s ahead of the gateway's clock advances by the time since the file's last change, up to 2 s.
- **Not done:** the current time, as on a local file system. The design requires that a change advances the mtime.
- **Cost:** the mtime of a file that is saved at least every 2 s stays ahead of the clock.
- **Test:** `TestEditAdvancesAFutureModifyTimeByTheElapsedSeconds`.
