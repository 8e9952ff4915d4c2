# `restore` kept the later permissions of an implicit directory whose object had been edited

- **Case:** admin/02. **Found by** the independent test of the operator's tools.
- **Symptom:** a PUT created `claims/4711/`, and a program edited its file. After `chmod -R 777` and a `restore` to an earlier time, the directory kept `777`, with exit status 0.
- **Cause:** a directory without a marker at that time counted as implicit only if a restored version below it had no attributes. Otherwise its marker was assumed to have been waiting for its export.
- **Fix:** any earlier version below it that an object client wrote proves it implicit, among the first 1,000. Without one, so does a marker that came over 60 s after the files,
  but then the directory only gets permissions that expose nothing.
- **Cost:** one listing and up to 1,000 HEAD requests for each such directory.
- **Test:** `TestRestoreResetsAnImplicitDirectoryWhoseObjectAProgramHasChanged`. The rule of 60 s has no test.
