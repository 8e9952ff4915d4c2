# `restore` opened a private file below a marker that an object client had written again

- **Case:** admin/03. **Found by** the independent test of the operator's tools.
- **Symptom:** a file that had inherited `1001 0640` came back as `root 0644`, if a plain PUT had replaced the marker of its directory.
- **Cause:** such a PUT keeps the directory's permissions, but `restore` skipped a marker without attributes and took those of the parent. For the same reason it did not reset such a marker.
- **Fix:** it searches the marker's older versions, as it does for a file.
- **Cost:** one listing and a HEAD per older version for each restored key below such a marker.
- **Test:** `TestRestoreUsesThePermissionsThatARewrittenMarkerKeeps`.
