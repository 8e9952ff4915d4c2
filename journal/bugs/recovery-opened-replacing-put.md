# `recover` made a PUT over a private file readable

- **Case:** admin/06. **Found by** the independent test of the operator's tools.
- **Symptom:** a file had the unexported mode `0600`, and a PUT replaced it during the outage. After `recover` the object had `0644`.
- **Cause:** an import gives such an object the permissions of the entry. `recover` made the conflict copy and cleared that entry.
- **Fix:** it first copies the object onto itself with the entry's permissions, less the mode bits that its older versions withhold. Such a copy counts as an object write for stale readers.
- **Cost:** one more HEAD for each exported file. An unexported `chmod` that widens the mode is not applied to the object.
- **Test:** `TestRecoveryGivesAPutThePermissionsOfAnUnexportedFile`.
