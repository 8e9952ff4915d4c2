# On Linux 6.1 and 6.12, io_uring writes with `O_DIRECT` overwrote each other

- **Found by** an independent tester (a model).
- **Symptom:** three writes at the file position succeeded, and the object had only the last.
- **Cause:** those kernels keep the position on a direct description only if the descriptor also has `O_DIRECT`. The probe opened its file without that flag.
- **Fix:** a second probe has it. On such a kernel an open with `O_DIRECT` gets no `FOPEN_DIRECT_IO`.
- **Failed attempt:** `EINVAL` for an asynchronous write after `F_SETFL` has added the flag. A request does not say whether its offset was explicit, and InnoDB makes exactly those calls with explicit ones.
- **Rejected:** the page cache for every writer on those kernels, which weakens the advance under another file's lock.
- **Failed attempt:** the page cache for `O_RDWR` with `O_APPEND` on such kernels. Under the emulation it corrected those reads, and 1,200 concurrent records stayed whole.
  But in one run of the differential test, seed 297 then failed a plain write with `EIO`, which it did not in one run without the change. The likely cause is the guard against separate mappings. Every program that opens with `a+` would take that path.
- **Open:** reads at the file position through `O_APPEND`, and reads and writes at it after such an `F_SETFL`, still repeat their offset there.
- **Test:** `TestProbeFindsAPositionThatRepeatsOnlyWithDirectFlag` covers the decision. The suite's own kernel lacks the defect, so `TestKnownBugRingRepeatsAReadThroughAnAppenderOnADefectiveKernel` emulates it.
