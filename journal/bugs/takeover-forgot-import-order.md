# A takeover made a needless conflict copy

- **Found by** `verify --upgrade-binary --faults gateway-restart,host-takeover`, seed 61000.
- **Symptom:** a host read a PUT, created a temporary file on another shard, and renamed it over the document. The PUT
  became a conflict copy.
- **Cause:** once a leader has stopped, only the host can prove that order. A takeover dropped its two tables of
  observations, as if they were a cache.
- **Fix:** the takeover copies them. That is at most 8,192 small records.
- **Test:** `TestTakeoverKeepsTheOrderOfAnImportAndATemporaryFile`.
