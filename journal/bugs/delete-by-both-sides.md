# An upload that both sides had deleted returned

Case: record/04. Found by the independent check of the request record.

**Symptom.** A client replaced an object by a multipart upload and deleted it. A host unlinked the file before the events arrived. The upload returned as a conflict copy.

**Cause.** The store refused the gateway's delete. A load balancer can repeat a request, so the client's marker counted as possibly the gateway's, and the upload below it as shadowed.

**Fix.** A HEAD precedes each delete of a file's key. If the key is absent, the gateway imports that and sends no delete.

**Remaining.** A client's delete between that HEAD and the gateway's delete still leaves the copy, since a marker does not name its author.
The engine's oracle required that copy after a repeated request, and forbade it after this race, which gives the same responses. Seed 5229 failed
before this change. The oracle now permits the copy for an upload directly below the marker that caused a refusal.

**Cost.** One HEAD for each unlinked or moved file.

**Test.** `TestUploadThatBothSidesDeletedStaysDeleted`.
