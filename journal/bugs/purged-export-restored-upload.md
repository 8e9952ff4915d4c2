# A permanent delete of an export restored the upload below it

Case: record/12. Found by the independent check of the request record.

**Symptom.** A multipart object was edited several times on the mount. A client deleted the first export by its id, and the original returned as a conflict copy.

**Cause.** The upload then lay directly below an export that named another version, which is the sign of a shadowed write. The record remembers only its last four bases.

**Fix.** The audit also skips the last import of the key, which the namespace has had. It has no cost.

**Remaining.** An older multipart version in that position cannot be told from a shadowed one, and is kept.

**Test.** `TestPermanentDeleteOfOldVersionRecoversNoUpload`.
