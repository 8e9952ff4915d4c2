# Restore kept the damaged permissions of imported files

- **Case:** operator/04. **Found by** the independent test of the operator's tools.
- **Symptom:** after `chmod -R 777`, `restore` reported success, and files that the API had created stayed 0777.
- **Cause:** their versions store no permissions, so the copy kept those of the file that it replaced.
- **Fix:** if a later version has permissions or is a delete, the copy stores what the key inherited from the markers of its creation time. A directory that had no marker gets the same. If those markers have expired, nothing tells the former permissions, and the present ones stay.
- **Cost:** a HEAD for each later version of such a key.
- **Tests:** `TestRestoreBringsBackInheritedPermissions`.
