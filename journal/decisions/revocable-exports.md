# A late export shows an older write

Case: K8, from the project's own analysis of [late writes](races.md#late-writes). It is open.

**Symptom.** The store commits a timed-out PUT minutes later, when its condition holds again. Object clients see that older save until the gateway replaces it. No data is lost.

**Cause.** No request revokes a PUT.

**Failed attempt.** A build sent each non-empty save as a multipart upload, which the gateway aborts after a timeout. A held completion then created no version, where a held PUT did.
It was not kept, because it changes every save in plain use:

- No ETag is an MD5 digest, so clients that compare ETags with their own digests get wrong answers. Events are no longer `ObjectCreated:Put`.
- Each old export becomes a suspect of the audit. After eight saves, a permanent delete of the second version restored the first as a conflict copy.
- Each save needs three write requests.
- Deletes, copies and empty files could still land late, and so could an upload whose gateway died before the abort.

**Test.** `TestKnownBugLateExportShowsAnOlderWrite` is an expected failure.
