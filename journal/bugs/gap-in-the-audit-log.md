# Nothing in an audit log showed that records were lost

- **Found by** a review of the documented limits (a model).
- **Symptom:** a full or blocked log lost records, and `recover --audit-logs` then exited with 0 as if no later change
  existed.
- **Cause:** only a metric counted them.
- **Fix:** the first record that the file accepts again is followed by `audit records lost`. `recover` reports one that is
  later than a shard's last surviving change, and exits with 1.
- **Rejected:** failing the changes, which [stopped the saves of a gateway](blocked-audit-log.md).
- **Limit:** a gateway that dies before its file accepts a record again leaves no such mark.
- **Tests:** `TestOneGapRecordFollowsLostRecords`, `TestReportNamesAGapInTheAuditLogAfterTheLastSurvivingChange`.
