# A lock wait could not be interrupted during an outage

- **Case:** clients/24. **Found by** the independent test of the clients.
- **Symptom:** a waiter survived SIGKILL until `--timeout`.
- **Cause:** the reply waited for the withdrawal of the request. The first request, and the waits for the lease and for earlier closes, ignored interrupts too.
- **Fix:** each of them returns `EINTR` 1 s after the interrupt. The request ends in the background, and any grant is undone. The host's later lock requests for the file wait for that.
  A downgrade still waits, because it cannot be undone.
- **Cost:** three more goroutines for each blocking request.
- **Test:** `TestLockWaitIsInterruptedWhileTheGatewaysDoNotAnswer`.
