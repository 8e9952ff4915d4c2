# A holder whose first thread had exited was not fenced

locks/05, found by the independent test of locks. A worker thread overwrote the next holder's save after `main` had called `pthread_exit`.

**Cause.** `/proc/PID/fdinfo` is empty for such a process, so it seemed to have closed its lock file.

**Fix.** Descriptors and the control group are read from a live thread.

**Cost.** Two more reads of `/proc` per inspected process. The time was not measured.

**Test.** `TestExpiredHoldersThatProcHidesAreFenced`.
