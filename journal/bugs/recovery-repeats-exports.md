# `recover` brought deleted files back

- **Case:** procedures/07. **Found by** the independent test of the operator's procedures.
- **Symptom:** the survivor had missed the export of three jobs, and their removal. `recover` wrote them again under their names, and reported nothing.
- **Cause:** a key that was absent in both the record and the bucket counted as unchanged.
- **Fix:** `recover` reads the history of an absent key. If it has an export that the record lacks, and a delete that can follow the shard's last change, the save becomes a reported conflict copy.
- **Cost:** one listing for each absent key.
- **Test:** `TestRecoveryDoesNotRepeatAnExportThatWasDeletedSince`.
