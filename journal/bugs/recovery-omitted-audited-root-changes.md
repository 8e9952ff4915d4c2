# A recovery's report omitted the audited changes of the root directory

- **Found by** an independent tester (a model).
- **Symptom:** `recover --audit-logs` did not list a `chmod` of the root that only the lost gateways had.
- **Cause:** the audit record has the empty path, and the reader skipped records without a path.
- **Fix:** the reader takes `set attributes` with the empty path for `/`. The log is unchanged, so existing ones work too.
- **Test:** `TestReportNamesAnAuditedChangeOfTheRootDirectory`.
