# A copy from `recover` could replace an unrelated file

- **Case:** procedures/08. **Found by** the independent test of the operator's procedures.
- **Symptom:** the store refused `tree/case/index`, so its save went to `tree`. `conflicts resolve --keep copy` then replaced `tree/index`.
- **Cause:** the original of a conflict copy is taken to be in the copy's directory.
- **Fix:** such a copy has the cause `lost-directory`, for which `--keep copy` is refused.
- **Cost:** none.
- **Test:** `TestRecoveryCopyInAnAncestorCannotReplaceAnUnrelatedFile`.
