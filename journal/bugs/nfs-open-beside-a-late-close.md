# An NFS reopen missed its own truncation

- **Found by** the exerciser, once, on a starved host.
- **Symptom:** after `ftruncate`, `close` and `open`, a read within the file returned no bytes.
- **Cause:** a read-ahead holds its descriptor, so Linux sent the CLOSE after `close` had returned, beside the next OPEN. That looked the file up, waited for the mutex while the CLOSE published, and opened the revision of its lookup. Lookups waited only for the close of a draft with writes. With `POSIX_FADV_WILLNEED` before the `close`, the previous release failed in 5 of 5 runs, within 12 rounds.
- **Fix:** an open repeats its lookup if its host has published the file since. Lookups also wait for the close of a resize, and for 100 ms after the last READ of a read-write view.
- **Cost:** one more lookup in that race.
- **Tests:** `TestOpenBesideACloseHasWhatThatPublishes`, `TestReopenBesideAReadAheadHasTheSizeOfItsTruncation`. The exerciser now runs the seed that had failed, and others with `-exerciser-seed`.
