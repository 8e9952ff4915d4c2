# A late event reverted an unexported chmod

- **Case:** late-sync/08, a regression of 25d9cdb. **Found by** the independent test of the last sync fixes.
- **Symptom:** a PUT with mode `0644` had a late event. `chmod 600` followed, and a PUT without attributes was imported before its export. The event then restored `0644`.
- **Cause:** that import set [`EntrySync.PermissionBase`](late-event-of-a-group-writable-version.md) to the previous base, although a version above it could precede the `chmod`.
- **First fix:** an import over an unexported change set no such base. A `chmod` to the present mode needs no export, so the late event still set `0644` after it.
- **Fix and cost:** the import [reads the skipped versions itself](skipped-permissions.md), and the entry records each `chmod`.
- **Test:** `TestSkippedVersionRevertsNoUnexportedPermissionChange`.
