# One synchronous write was published MiB by MiB

- **Case:** clients/03. **Found by** the independent test of the clients.
- **Symptom:** during one `pwritev2` with `RWF_DSYNC`, other hosts opened revisions that were half new.
- **Cause:** the mount saved after each WRITE request with `O_DSYNC`, and the kernel splits a call into requests of 1 MiB.
- **Fix:** it reads the length of the call from `/proc`, and saves after the last request.
- **Limits:** if the length is unknown, as for `io_submit` or a caller that the mount may not trace, each request is still saved. A call that a bad address cuts short is saved only with the next save.
- **Cost:** one read of `/proc` for each such request.
- **Test:** `TestSynchronousWriteOfSeveralRequestsIsSavedOnce`.
