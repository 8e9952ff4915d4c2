# The documented erasure missed a retained copy of a very long name

- **Found by** an independent tester (a model).
- **Symptom:** after the erasure of a document with a name of 244 bytes, a retained copy still had its content.
- **Cause:** the procedure noted the copies before the removal, which can itself make one. A shortened name matches
  neither of the procedure's prefixes.
- **Fix:** the procedure lists the copies again after its `sync`. No code has changed.
- **Test:** `TestRemovedFileWithALongNameListsItsRetainedCopy` checks the listing on which that step depends, so it passed
  before too. The tester's steps leave no content once they include the new one.
