# A conflict copy kept the former owner after a `chown` and a PUT

- **Found by** an independent tester (a model).
- **Symptom:** root gave an open file to another user, a plain PUT won the race, and the former owner could read the copy.
- **Cause:** after any import the copy kept the owner that its handle had seen, because a PUT that states an owner must not get the unsaved writes.
- **Fix:** the entry keeps the owner and the revision of its last `chown`. A copy whose base is not newer gets that owner.
- **Rejected:** recording which import changed the owner, which loses a `chown` that precedes such an import.
- **Cost:** about 10 bytes in the entry of each saved file that has had a `chown`.
- **Test:** `TestConflictCopyHasThePermissionsThatAnotherHostHasSet`.
