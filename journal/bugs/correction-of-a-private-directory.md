# The correction for a late marker opened the keys of a private directory

- **Found by** a test of markers on SeaweedFS, in which keys below a new `0755` directory got `0600`. I first suspected the mock, and then the rule for inheritance.
- **Symptom:** an object client opens a `0700` directory. Within 10 s a program makes a `0700` subdirectory, or closes the directory again. A PUT there gets `0644`.
- **Cause:** for 10 s after a marker's import, its directory replaces the former inherited permissions of new keys with the new ones. Each new subdirectory took that
  correction along, and a `chmod` did not end it.
- **Fix:** it holds only in a directory that has the marker's permissions.
- **Test:** `TestPrivateDirectoryDirectlyAfterAWiderMarkerKeepsItsKeysPrivate`, which fails on af914e5.
