# A new file that was renamed during a pause of its host stayed empty

- **Case:** outages/11. **Found by** the independent test of outages.
- **Symptom:** the new name was empty and had no object, and the bytes were in a conflict copy of the old name.
- **Cause:** the expiry of the lease suspended the entry, so `updateLocations` took the file for removed. It stored the traced location, which has the new
  directory and the old name. The entry was then resumed, and the save missed it.
- **Fix:** a file that awaits its first save keeps its location until a gateway finds it or reports its unlink.
- **Cost:** none.
- **Test:** `TestNewFilesThatAreRenamedDuringPauseOfTheirHostKeepTheirContent`.
