# A key with 5,000 versions delayed its export

Case: record/06. Found by the independent check of the request record.

**Symptom.** A file raced with a PUT at a deleted key that had thousands of versions, and the two sides converged late.

**Cause.** After a refused write, the gateway searches the history for that write. Without a base, each version of the same size is a candidate, and it sent one HEAD at a time.

**Fix.** That search, and the one for the oldest version with an export id, send 32 HEADs at a time, as the audit does.

**Cost.** A search that would have ended early reads all candidates. Its time still grows with the history.

**Test.** `TestRefusedExportReadsOldVersionsConcurrently`.
