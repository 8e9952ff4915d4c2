# A second thread kept an old page or size after an advance in GETATTR

- **Case:** calls/12, calls/13. **Found by** the independent test of system calls.
- **Symptom:** under a lock on another file, while a second thread polled the descriptor, an `O_DSYNC` counter ended at 486 of 800 with no conflict copy, and `sendfile` copied the previous length.
- **Cause:** a GETATTR that advanced the handle announced only growth. It left the pages and a smaller size to its reply, which the kernel discards if it applies another thread's first.
- **Fix:** GETATTR announces every advance before its reply, as the other requests do.
- **Cost:** two notifications for each such advance, and a size probe for a shorter revision. The time was not measured.
- **Tests:** `TestSynchronousHandleReadsTheLockedRevisionBesideAPollingThread`, `TestSendfileCopiesTheLengthOfFstatBesideAPollingThread`.
