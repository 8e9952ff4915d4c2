# An export that ended after a directory rename stripped a newer PUT's metadata

Case: sync/09. Found by the independent test of synchronization.

**Symptom.** A slow export to the old key ended after a PUT of the new key. The gateway copied the PUT onto itself with the old metadata.

**Cause.** `ApplyExport` made any export of the inode its source, even an older one.

**Fix.** It releases an export that is older than the entry's source.

**Cost.** None was measured.

**Test.** `TestExportThatEndsAfterDirectoryRenameLeavesNewerPut`.
