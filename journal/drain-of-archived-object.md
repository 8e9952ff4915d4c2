# A drain made an archived object a stuck key

- **Case:** procedures/06. **Found by** the independent test of the operator's procedures.
- **Symptom:** after a `chmod` of its directory and a `drain`, an object of the class `GLACIER` failed every `drain`, `sync` and `fsck`.
- **Cause:** `drain` scheduled a copy to store the object's inherited permissions, which the store refuses.
- **Fix:** it skips archived objects, also those in an archive tier of Intelligent-Tiering, and lists them in its report.
- **Cost:** a new cluster gives such an object the permissions of its directory, unless the operator restores it and runs `chmod` first.
- **Tests:** `TestDrainListsAnArchivedObjectThatLacksItsPermissions`, `TestObjectInAnArchiveTierIsNotCopiedForItsPermissions`.
