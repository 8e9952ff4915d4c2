# A proxy's page with status 200 was taken for an object

- **Cases:** upgrade/02, faults/01. **Found by** the independent tests of upgrades and of faults.
- **Symptom:** during a few seconds of a static maintenance page, a file got the page as its content. Every gateway exited as removed.
- **Cause:** any successful response with an ETag counted as the store's. That included the HEAD of the object that announces a gateway's removal.
- **Fix:** a successful response needs a request id, a version id, an S3 document or the requested ETag. On a store without request ids,
  a listing confirms the HEAD of an unversioned object. A gateway exits only if a listing has its removal object too.
- **Second fix:** a page that a proxy fetches from another bucket has those ids, and passed for a file, a write and an empty listing. A response of type `text/html` now answers
  no request but a read. A HEAD with that type needs the requested version id or a listing that agrees, and a GET needs the version id or the ETag.
  MinIO lists no key below an object, so there a second HEAD after a successful listing also suffices. That was tried on MinIO and SeaweedFS.
- **Rejected:** a listing for every HEAD of a current version, which would double the requests of each import.
- **Third fix:** a page of another content type still passed. The checks of writes, listings and reads no longer depend on the type, and the HEAD of a version must return its id.
  An import of a version that no event or listing has named asks for its tags, which a page cannot imitate. If that fails, or the version is `null`, a listing decides.
- **Cost:** one LIST and a second HEAD for each HEAD of an unversioned object, on a store without request ids. One LIST for each HEAD of the current version of an HTML object.
  One GetObjectTagging for each import that precedes its event.
- **Tests:** `TestPageFromAnotherBucketAnswersNoRequest`, `TestPlainTextPageFromAnotherBucketIsNotImported`, `TestHTMLObjectsAreServed`, `TestMaintenancePageIsNotImported`, `TestMaintenancePageRemovesNoGateway`, `TestProxyPageAnswersNoRequest`.
