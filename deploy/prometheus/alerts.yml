# Alert rules for the gateways, which must be scraped under the job name "duplexfs".
# The label "promise" names the promise that the alert gives early warning for.
groups:
  - name: duplexfs
    rules:
      - alert: DuplexfsGatewayDown
        expr: up{job="duplexfs"} == 0
        for: 1m
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "{{ $labels.instance }} is down, so its shards tolerate one failure fewer."
      - alert: DuplexfsChunkCopiesMissing
        expr: duplexfs_chunk_missing > 0
        for: 5m
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "{{ $labels.instance }} cannot rebuild its copy of {{ $value }} unexported chunks. Check its disk."
      - alert: DuplexfsDiskFull
        expr: duplexfs_disk_full > 0
        for: 15s
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is full, so it stores no copy of large saves."
      - alert: DuplexfsCommandRolledBack
        expr: increase(duplexfs_command_defects_total[15m]) > 0
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "{{ $labels.instance }} rejected a command because of a bug. Run duplexfs fsck, and report the stack in its log."
      - alert: DuplexfsDiskDamaged
        expr: increase(duplexfs_chunk_damaged_total[15m]) > 0 or increase(duplexfs_raft_disk_resets_total[15m]) > 0
        labels: {severity: warning, promise: P2}
        annotations:
          summary: "{{ $labels.instance }} found corrupt or outdated data on its disk. Replace the disk if this repeats."
      - alert: DuplexfsExportLagging
        expr: duplexfs_export_overdue_seconds > 15
        for: 15s
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "A save on {{ $labels.instance }} has waited {{ $value | humanizeDuration }} for its export."
      - alert: DuplexfsImportLagging
        expr: max(duplexfs_feed_lag_seconds) > 15
        for: 15s
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "The change feed is {{ $value | humanizeDuration }} behind. Check the queue and the bucket's notifications."
      - alert: DuplexfsKeysStuck
        expr: sum(duplexfs_stuck_keys) > 0
        for: 30s
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "{{ $value }} keys cannot be synchronized. duplexfs status shows the cause."
      - alert: DuplexfsFeedMessagesMalformed
        expr: sum(increase(duplexfs_bucket_malformed_messages_total[10m])) + sum(increase(duplexfs_bucket_invalid_events_total[10m])) > 0
        labels: {severity: warning, promise: P3}
        annotations:
          summary: The change feed carries messages that are not valid S3 events. They are discarded.
      - alert: DuplexfsExportOutcomesUnknown
        expr: sum(increase(duplexfs_export_unknown_outcomes_total[10m])) > 10
        labels: {severity: warning, promise: P4}
        annotations:
          summary: Writes to the bucket go unanswered. A store that applies one very late can bring back an old version.
      - alert: DuplexfsHostsFenced
        expr: sum(increase(duplexfs_expired_leases_total[10m])) > 0 or sum(increase(duplexfs_fenced_writes_total[10m])) > 0
        labels: {severity: warning, promise: P5}
        annotations:
          summary: A host lost its lease, its locks and its unsaved writes. The audit log names it.
      - alert: DuplexfsConflictsFrequent
        expr: sum(increase(duplexfs_conflict_copies_total[10m])) > 10
        labels: {severity: warning, promise: P6}
        annotations:
          summary: Both sides often write the same documents. See duplexfs conflicts list.
      - alert: DuplexfsBucketUnreachable
        expr: duplexfs_bucket_reachable == 0
        for: 15s
        labels: {severity: critical, promise: P7}
        annotations:
          summary: "{{ $labels.instance }} has no contact with the bucket and accepts no saves or locks."
      - alert: DuplexfsCertificateExpiring
        expr: duplexfs_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning, promise: P7}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has not been renewed and expires within 14 days."
      - alert: DuplexfsAuditRecordsLost
        expr: increase(duplexfs_audit_records_lost_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, so changes go unrecorded."
