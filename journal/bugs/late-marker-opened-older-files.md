# A late wider marker opened older files that a PUT had replaced

- **Found by** an independent tester (a model).
- **Symptom:** a client changed a marker from `0700` to `0755`, and replaced old files before its event arrived. Those became `0644`, and an old subdirectory with a new upload `0755`, in 8 of 8 directories. A late restriction gave them its owner.
- **Cause:** the [correction](late-marker-missed-subdirectories.md) took each inheriting entry with a recent ctime for a new one. A PUT advances the ctime of its file and of its directory.
- **Fix:** an entry stores when it has inherited, and the correction compares that time (cluster version 5).
- **Cost:** 9 bytes for each such entry, and 1 for any other. An entry from before the upgrade has no such time, and is still judged by its ctime.
- **Test:** `TestLateMarkerChangesNoOlderFileOrDirectoryThatAnUploadHasTouched`.
