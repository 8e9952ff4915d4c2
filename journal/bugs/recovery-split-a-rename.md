# `recover` split a directory rename after lost pages, and named nothing

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** the pages were deleted during the move of 22,000 evicted files. After the recovery 396 had the new name, and 21,604 the old one.
- **Cause:** the recovery moves the files that have entries. Those of a lost page stay under the old prefix.
- **Fix:** if a scan has met a lost page, the report names each directory whose move had not ended, and the command exits with 1.
- **Rejected:** moving every key of the old prefix, which would take along the PUTs that followed the rename. The old prefix can also be in the lost page.
- **Limit:** the rename stays split, and the operator moves the rest.
- **Test:** `TestReportNamesTheTopmostDirectoriesOfUnfinishedMoves`. A rename after the loss fails without an effect, so the case needs a loss during a long move. That took 55 s, and was run once with the fix.
