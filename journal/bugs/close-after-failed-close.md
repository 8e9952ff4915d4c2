# The last close succeeded although the bytes were discarded

- **Case:** outages/07. **Found by** the independent test of outages.
- **Symptom:** a child wrote through its parent's descriptor, and the host was fenced or cut off. No visible call failed, and the output was in no file.
- **Cause:** only the writer's close saved and failed, at its exit. A close after a durable truncation checked nothing.
- **Fix:** after a failed close, each close repeats the save until the handle is saved or changed again. The opener's close of a durable truncation checks the lease.
- **Rejected:** a lease check at every close of a dirty handle, which would block each `fork` and `execve` during an outage.
- **Not done:** a host can still be fenced between the last close of a bare truncation and its publication, because the kernel reports that close late (K7).
- **Cost:** during an outage, the parent's close also waits for `--timeout`.
- **Tests:** `TestLastCloseOfRedirectionFailsOnFencedHost`, `TestCloseRepeatsSaveThatTimedOutAtExitOfChild`.
