# An upload that began during a multipart export dropped the save

Case: sync/06. Found by the independent test of synchronization.

**Symptom.** A client began a multipart upload while the gateway uploaded the parts of a 40 MiB file, and completed it later. The save got no conflict copy.

**Cause.** An upload that ranked above the export counted as begun after it. A multipart export ranks by its own start, so that proved nothing.

**Fix.** After a multipart export the gateway lists the key's uploads, and then checks that the export is current. The rank counts only once such a
listing was empty (`ExportedSave.MayOverlapUpload`). Otherwise the upload's start must lie beyond its race window.

**Cost.** One `ListMultipartUploads` and one HEAD per multipart export, and up to 3 more listings while an upload of the key is in progress.

**Test.** `TestUploadThatBeginsDuringMultipartExportKeepsTheSave`, which also checks that a later upload leaves no copy.
