# An overwritten PUT returned on SeaweedFS

- **Case:** operations/07, a regression of the audit for objects/08. **Found by** the independent test of the operator's tasks.
- **Symptom:** two PUTs overlapped, and the first to begin ended last. A mount then removed or renamed the file, and it returned with the other PUT's content.
- **Cause:** SeaweedFS lists versions by their start. The overwritten PUT was directly below the gateway's write, so the audit took it for a shadowed one.
- **Fix:** on that store a version is shadowed only if it can have ended after the one that the gateway replaced. Times have whole seconds. In a tie the condition decides:
  SeaweedFS 4.18 checks it under a lock as it commits, and none of 281 racing PUTs was shadowed in a test. Equal ETags and multipart exports are still kept.
- **Regression:** before its probe a gateway applied that rule to every store, and dropped a shadowed multipart upload (gateway-fixes/04, found by the independent retest). Such an audit now waits for the probe.
- **Cost:** one more listing for each version that the audit would keep on that store.
- **Tests:** `TestOverwrittenPutDoesNotReturnOnSeaweedFS`, `TestAuditBeforeTheProbeKeepsAShadowedUpload`.
