# On Linux 6.1 and 6.12, io_uring writes with `O_DIRECT` overwrote each other

- **Found by** an independent tester (a model).
- **Symptom:** three writes at the file position succeeded, and the object had only the last.
- **Cause:** those kernels keep the position on a direct description only if the descriptor also has `O_DIRECT`. The probe opened its file without that flag.
- **Fix:** a second probe has it. On such a kernel an open with `O_DIRECT` gets no `FOPEN_DIRECT_IO`.
- **Failed attempt:** `EINVAL` for an asynchronous write after `F_SETFL` has added the flag. A request does not say whether its offset was explicit, and InnoDB makes exactly those calls with explicit ones.
- **Rejected:** the page cache for every writer on those kernels, which weakens the advance under another file's lock.
- **Open:** reads at the file position through `O_APPEND`, and reads and writes at it after such an `F_SETFL`, still repeat their offset there.
- **Test:** `TestProbeFindsAPositionThatRepeatsOnlyWithDirectFlag` covers the decision. The suite's own kernel lacks the defect.
