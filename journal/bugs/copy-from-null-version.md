# A copy from the version null mixed two writes

- **Case:** connectors/03. **Found by** the independent test of the connectors.
- **Symptom:** after a PUT while versioning was suspended, a renamed and extended file had the new bytes followed by its own.
- **Cause:** CopyObject and UploadPartCopy named only `versionId=null`, which that PUT had taken over.
- **Fix:** they send `x-amz-copy-source-if-match`. After a 412 a HEAD of the source tells which condition failed, and the file is salvaged.
- **Cost:** one HEAD after such a 412.
- **Tests:** `TestCopyFromAnOverwrittenNullVersionMixesNoBytes`.
