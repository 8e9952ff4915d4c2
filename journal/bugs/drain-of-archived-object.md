# A drain made an archived object a stuck key

- **Case:** procedures/06. **Found by** the independent test of the operator's procedures.
- **Symptom:** after a `chmod` of its directory and a `drain`, an object of the class `GLACIER` failed every `drain`, `sync` and `fsck`.
- **Cause:** `drain` scheduled a copy to store the object's inherited permissions, which the store refuses.
- **Fix:** it skips archived objects, also those in an archive tier of Intelligent-Tiering. Their permissions go to [a record](unstored-permissions.md#archived-objects), and the report lists those for which that fails.
- **Tests:** `TestDrainListsAnArchivedObjectThatLacksItsPermissions`, `TestObjectInAnArchiveTierIsNotCopiedForItsPermissions`.
