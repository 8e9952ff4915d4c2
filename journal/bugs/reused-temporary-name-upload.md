# The second large file under one temporary name was exported under that name

- **Case:** tool-changes/02, a regression of [the export of a recreated large file](recreated-large-file.md). **Found by** the independent test of the changes to the tools.
- **Symptom:** two large files were written under one temporary name, and each was renamed during its upload. The second upload was not aborted, so the bucket got a version of the temporary key.
- **Cause:** a key remembered every abort, although the files of a temporary name reach the bucket under other keys.
- **Fix:** the key also remembers the file. An upload is aborted if that file still has content, or if its own file was renamed and no new file is being written at the name.
- **Cost:** a job that moves each generation to a permanent name during its upload exports only those names. A job that at once reuses its temporary name and always replaces one target looks like an editor with a backup, so its upload still continues.
- **Tests:** `TestEachUploadUnderAReusedTemporaryNameIsAborted`, and `TestLargeFileThatIsRecreatedDuringEachUploadIsExported` for a backup that exists during the write.
