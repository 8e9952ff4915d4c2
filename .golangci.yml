version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [copyloopvar, errorlint, lll, nolintlint, unconvert, usestdlibvars, wastedassign]
  settings:
    lll:
      line-length: 120
  exclusions:
    presets: [std-error-handling]
    rules: # These files predate the limit on columns.
      - {linters: [lll], path: internal/gateway/mountserver/listing.go}
      - {linters: [lll], path: internal/gateway/mountserver/pages.go}
      - {linters: [lll], path: internal/gateway/mountserver/pruned_directories.go}
      - {linters: [lll], path: internal/gateway/mountserver/read.go}
      - {linters: [lll], path: internal/gateway/mountserver/rename.go}
      - {linters: [lll], path: internal/gateway/mountserver/server.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/attributes.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/bucket_test.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/engine.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/export.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/import.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/simulation_test.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/users_test.go}
      - {linters: [lll], path: internal/gateway/reconcile/engine/world_test.go}
      - {linters: [lll], path: internal/gateway/reconcile/walk.go}
      - {linters: [lll], path: internal/gateway/state/bucketsync/import.go}
      - {linters: [lll], path: internal/gateway/state/bucketsync/listing.go}
      - {linters: [lll], path: internal/gateway/state/bucketsync/marker.go}
      - {linters: [lll], path: internal/gateway/state/keytable/messages.go}
      - {linters: [lll], path: internal/gateway/state/keytable/records.go}
      - {linters: [lll], path: internal/gateway/state/keytable/transition.go}
      - {linters: [lll], path: internal/gateway/state/namespace/bucket_records.go}
      - {linters: [lll], path: internal/gateway/state/namespace/marker.go}
      - {linters: [lll], path: internal/gateway/state/namespace/marks.go}
      - {linters: [lll], path: internal/mount/fusedev/mount.go}
      - {linters: [lll], path: internal/mount/fusedev/walk.go}
      - {linters: [lll], path: internal/testing/bench/claims/report.go}
      - {linters: [lll], path: internal/testing/bench/claims/results.go}
      - {linters: [lll], path: internal/testing/bench/claims/run.go}
      - {linters: [lll], path: internal/testing/bench/usage.go}
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
