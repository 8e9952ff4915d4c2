# ETags did not show whether a version was a copy

Cases: record/15, record/03. Found by the independent check of the request record.

**Symptom.** A client encrypted a temporary file in place with SSE-KMS, and the rename of that file dropped a PUT (record/15). A multipart upload
with other bytes of the same size replaced a saved file, and its rename over an older object became a conflict copy (record/03).

**Cause.** A copy in place keeps the time at which the file's writer began, and other bytes do not. The import guessed which it was from the form of the ETags.

**Fix.** If a file program wrote or moved the base, and the new version has its size but another ETag, the import compares the first and the last 64 KiB, and then all bytes of a file of up to 64 MiB.
A failed read counts as equal, which keeps both bodies in a race.

**Failed attempts.** Comparing only those two blocks took a PUT that changed the middle of a file for a copy, as the independent retest of the gateway showed (retest-gateway/03).
Treating each KMS version of the same size as a copy fixes record/15, but extends record/03 to every encrypted bucket.

**Cost.** Two ranged GETs for most such imports, and two per MiB for a real copy. A version above 64 MiB that differs only between those blocks still counts as a copy, and can cause a needless conflict copy.

**Tests.** `TestTemporaryFileThatWasEncryptedInPlaceLosesToPut`, `TestRenameOfUploadWithUnchangedSizeTakesTheName`. The simulated store now gives a KMS copy a new ETag.
