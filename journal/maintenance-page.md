# A proxy's page with status 200 was taken for an object

- **Cases:** upgrade/02, faults/01. **Found by** the independent tests of upgrades and of faults.
- **Symptom:** during a few seconds of a static maintenance page, a file got the page as its content. Every gateway exited as removed.
- **Cause:** any successful response with an ETag counted as the store's. That included the HEAD of the object that announces a gateway's removal.
- **Fix:** a successful response needs a request id, a version id, an S3 document or the requested ETag. On a store without request ids,
  a listing confirms the HEAD of an unversioned object. A gateway exits only if a listing has its removal object too.
- **Limit:** a page that a proxy fetches from another bucket, and passes on with its `x-amz-request-id`, still passes for the HEAD of a file.
- **Cost:** one LIST and a second HEAD for each HEAD of an unversioned object, on a store without request ids.
- **Tests:** `TestMaintenancePageIsNotImported`, `TestMaintenancePageRemovesNoGateway`, `TestProxyPageAnswersNoRequest`.
