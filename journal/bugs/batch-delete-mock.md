# The mock of a refused batch delete sent no S3 document

- **Found by** CI, once: `TestUnreadableObjectsAreDeleted` timed out.
- **Cause:** the mock answered `DeleteObjects` with the request's root element, `Delete`, instead of `DeleteResult`. The gateway rightly took that for a proxy's page and retried.
  Two deletes rarely share a batch in this test, so most runs never reached that branch.
- **Fix:** the mock sends `DeleteResult`. The assertions, the workload and the product are unchanged. **Cost:** none.
