# `restore --at` selected an upload that was never current

- **Case:** runbook/12. **Found by** the independent test of the runbooks.
- **Symptom:** a multipart upload began before the requested time, and completed after a later export. `restore` wrote that upload, which no reader had seen under the name.
- **Cause:** the store dates an upload by its start, and the selection compared only that time.
- **Fix:** if the export above an upload names an older version as the one that it replaced, with only uploads of object clients in between, `restore` selects that version.
- **Limit:** the bucket does not show when an upload completed. So it still counts from its start if a delete, an object write, the first export of the key or nothing follows it.
- **Cost:** two HEADs and one listing for each restored multipart upload below an export.
- **Test:** `TestRestoreSkipsOnlyAnUploadThatWasNeverCurrent`.
