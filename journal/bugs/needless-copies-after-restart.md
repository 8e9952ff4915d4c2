# A restart of the mount caused needless conflict copies

- **Found by** `duplexfs verify --strict --seed 2 --gateways 3 --faults host-kill --workloads mmap --duration 30s`, with 4 violations of P6.
- **Symptom:** a process that outlived the mount made a conflict copy of each object that it overwrote unread.
- **Cause:** the next mount knew only that the process had read something, and [assumed every name](stale-reader-after-restart.md).
- **Fix:** the reader's file under `/run` logs each change of its read history, and the next mount replays it. Beyond 1 MiB, or after a failed write, the file is emptied and that assumption applies.
- **Cost:** three system calls for a process's first read of each revision, and up to 1 MiB for each reading process. Not measured.
- **Tests:** `TestCurrentReaderLeavesNoConflictCopyAfterRestartOfMount`, `TestReadLogStaysEmptyAfterItHasExceededItsLimit`.
