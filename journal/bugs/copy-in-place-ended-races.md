# A copy in place ended race detection

Cases: sync/07, sync/14. Found by the independent test of synchronization.

**Symptom.** A scanner copied an object onto itself to add metadata. A slow PUT then dropped the save (sync/14), or the rename of that temporary file dropped a PUT (sync/07).

**Cause.** Every import cleared `Record.Save` and `Entry.Began`, also one that changed no byte.

**Fix.** An import that can be a copy ([`canBeCopyOfBase`](copy-with-new-etag.md)) keeps both. The ETag alone does not decide, since the copy of a multipart or KMS object has another one.
The entry remembers that import, so that a later `chmod`, edit or rename back does not race with it.

**Failed attempt.** The first fix recognized that import by its logical time. One command can import the copy and the racing PUT, and the case still failed.
The stamp of an import now includes its inode.

**Cost.** A stored stamp grows by up to 9 bytes.

**Tests.** `TestPutThatSpansInPlaceCopyKeepsTheSave`, `TestTemporaryFileThatWasCopiedInPlaceLosesToPut`,
`TestTemporaryFileWhoseCopyIsImportedWithThePutLosesToIt`, `TestChangesOfFileThatWasCopiedInPlaceLeaveNoConflictCopy`.
