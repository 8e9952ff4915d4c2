# Restore made a conflict copy of the content that it reverted

- **Case:** tools/07. **Found by** the independent test of the operator's tools.
- **Symptom:** a restore within the race window left the damaged bytes beside the file. `history` credited a second restore of one version to the object side.
- **Cause:** the race window applied to every successor, and the export id depended on the source version alone.
- **Fix:** a write that names the version id which it replaces began after that version was visible. The export id now also depends on that id.
- **Cost:** one version listing per changed key.
- **Tests:** `TestRestoreMakesNoConflictCopyAndNamesItsOperator`.
