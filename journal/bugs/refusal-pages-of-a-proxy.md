# A proxy's 400 or 403 page was taken for the store's answer

- **Cases:** three leads of the independent tests of the store's faults.
- **Symptom:** two such pages during the probe disabled conditional copies until the next start (400), or ended the gateway (403). Later a 403 page failed a read with `EACCES`, also for root.
- **Cause:** only a 404, a 405 and a redirect needed an S3 error code to count as an answer.
- **Fix:** so do 400, 401, 403, 407 and 408. The response to a HEAD has no body, so its 400, 401 or 403 still counts unless its type is HTML and it lacks a request id.
- **Regression** (a lead of the independent test of this fix): an export after a 403 page waited 21 s instead of 0.4 s, as after a timeout.
  A proxy that answers 401, 403 or 407 has withheld the request or its response, so the write is over. It counts as a refusal again: the gateway searches the key's versions, and repeats the write.
- **Cost:** a proxy that refuses a request for good now causes `EIO` after the timeout, or a probe that logs the status and repeats. A write that gets a 400 or 408 page delays its key by up to 25 s.
- **Tests:** `TestRefusalPageDuringTheProbeChangesNoCapability`, `TestRefusalPageDeniesNoRead`, `TestRefusalPageLeavesNoExportWithAnUnknownOutcome`.
