# The audit log had former paths and omitted changes

- **Case:** guards/06. **Found by** the independent test of the guards.
- **Symptom:** a delete just after a directory rename had the old path. The creation of a file had no user, and attributes that a save set had no record.
- **Cause:** the [outdated prefix](prefix-check-during-move.md), and two omissions.
- **Fix:** with `--audit-log` the prefix is brought up to date before each change. A create names its user, and a save with attributes has a second record.
- **Cost:** with `--audit-log`, one read of the state and one path resolution per change.
- **Test:** `TestAuditLogHasTheCurrentPathAndTheUser`.
