# `recover` ignored compressed audit logs

- **Found by** the independent test of the runbooks, as a lead.
- **Symptom:** the report named no change from a rotated log, which the package's logrotate rule compresses, and gave no error.
- **Cause:** it skips each line that is no record, since a crash can cut one short.
- **Fix:** `--audit-logs` reads gzip, and refuses other common compressed formats before the recovery begins.
- **Cost:** none.
- **Test:** `TestCompressedAuditLogIsReadOrRefused`.
