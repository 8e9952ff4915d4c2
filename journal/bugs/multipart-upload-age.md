# A rename dropped an upload that had just completed

Case: connectors/11. Found by the independent test of the connectors.

**Symptom.** In an unlisted directory, a multipart upload completed after a temporary file was created. The rename replaced it without a conflict copy.

**Cause.** The first import of a key is backdated by the object's age. The time of a multipart object is the start of its upload.

**Fix.** The age of a multipart object counts only beyond 7 days. With an age of 0, every large object of an existing bucket would have raced with its first replacement.

**Cost.** A multipart object of the last 7 days that no host has looked up makes a temporary file that replaces it a conflict copy. Their number was not measured.

**Test.** `TestUploadThatCompletesBeforeRenameInUnlistedDirectoryIsKept`.
