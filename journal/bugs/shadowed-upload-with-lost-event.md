# Lookups and `sync` never recovered a shadowed upload

Case: sync/11. Found by the independent test of synchronization.

**Symptom.** In a large unlisted directory, an upload completed below an export and its event was lost. It never became a conflict copy.

**Cause.** The check of a name and `sync` compared only the current version.

**Fix.** Both audit the versions of a key that the gateway has written (`Repair.AuditKey`). `sync` of a directory audits its listing.

**Cost.** One version listing per 40 s for each name in use that the gateway has written.

**Test.** `TestShadowedUploadWithLostEventIsRecoveredByLookupAndSync`.
