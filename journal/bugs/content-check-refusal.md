# One refused object ended `fsck --content`

- **Case:** procedures/16. **Found by** the independent test of the operator's procedures.
- **Symptom:** the command printed the store's 403 and no report.
- **Cause:** the comparison returned the refusal as an error of the whole walk.
- **Fix:** the file gets the state `refused`, and the walk continues.
- **Cost:** none.
- **Test:** `TestContentCheckContinuesPastRefusedObjects`.
