# A late event reverted an unexported chmod

- **Case:** late-sync/08, a regression of 25d9cdb. **Found by** the independent test of the last sync fixes.
- **Symptom:** a PUT with mode `0644` had a late event. `chmod 600` followed, and a PUT without attributes was imported before its export. The event then restored `0644`.
- **Cause:** that import set [`EntrySync.PermissionBase`](late-event-of-a-group-writable-version.md) to the previous base, although a version above it could precede the `chmod`.
- **Fix:** an import over an unexported change sets no such base.
- **Open:** a `chmod` to the mode that the file already has needs no export, so the import does not see it, and the late event still sets `0644`.
  A fix needs a new field in the entry, and was not tried. Test: `TestKnownBugLateEventRevertsAChmodToTheSameModeBeforeAnImport`.
- **Cost:** after an import over any unexported change, a late event applies only permissions that grant no access. So it omits `0660` over `0644`, as before 25d9cdb. This follows from the code and was not run.
- **Test:** `TestLateEventRevertsNoUnexportedChmod`.
