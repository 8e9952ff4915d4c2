# SeaweedFS hid names that a mount had accepted

- **Case:** operations/02, which stays open for object clients. **Found by** the independent test of the operator's tasks.
- **Symptom:** a new cluster lacked every file below `.uploads`, and listed a name with a control character as one with U+FFFD.
- **Cause:** SeaweedFS 4.18 omits each name that starts with `.uploads` from ListObjectVersions, whatever the prefix of the request. It also ignores `encoding-type` there.
- **Fix:** on that store a mount refuses such a directory, the file `.uploads`, and the characters that XML forbids.
- **Open:** keys that object clients write. ListObjectsV2 also omits the directory `.uploads` and its files, even with that prefix, so no request finds them.
  It has the other names, but without the version ids that imports and race checks need.
- **Rejected:** refusing each file whose name starts with `.uploads`, which would fail rsync and vim for `uploads.tar`. Such a file is exported, and a new cluster does not list it.
  Treating the keys as not literal would import a delete for those that exist.
- **An intermittent test:** the model of SeaweedFS listed `.uploads` in ListObjectsV2, which a `sync` uses until the probe has ended. So the known bug did not show in 16 of 60 starved runs. With the model corrected, it showed in 40 of 40.
- **Tests:** `TestNamesThatSeaweedFSDoesNotListAreRefused`, `TestKnownBugObjectBelowUploadsIsNotListedOnSeaweedFS`.
