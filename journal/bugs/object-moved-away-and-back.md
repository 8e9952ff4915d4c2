# A PUT was dropped while its object was moved away and back

Case: record/05. Found by the independent check of the request record.

**Symptom.** A program renamed the object `doc` to `doc.work`, a client wrote `doc`, and the program edited `doc.work` and renamed it back. The PUT got no conflict copy.

**Cause.** Only a create or the open of an edit began a file write. Both followed the PUT, although the temporary file had existed since the first rename.

**Fix.** The first rename or link of imported content stamps it. If a later rename replaces an object write that is not known to precede that stamp, and
that the process has not read, the object becomes a conflict copy.

**Rejected.** Ordering against the import of the file makes a copy for each sequential `mv` of an edited object over a newer one.

**Directories.** The first fix left out the rename of a directory, which changes one entry. That rename now has a stamp, which the walk of the move stores in each imported file.
Until then the directory's record has it, and a rename, link or export takes it from there. The walk writes each entry once more. Its speed was not measured.
At first that stamp applied to every key, so after one rename of an ancestor each later swap of two directories duplicated the PUTs of the replaced one (retest-sync/03, found by the independent retest).
It now applies only to the key that the file left. A rollback to that key still makes the copies.

**Cost.** About 30 bytes for each renamed object, and a second reading of the clocks in some renames. A deliberate `mv` of such a file over a newer PUT leaves a copy, at any age.

**Tests.** `TestObjectThatIsMovedAwayAndBackKeepsPutToItsFormerName`, `TestObjectThatMovesWithItsDirectoryKeepsPutToItsFormerName`, `TestSwapOfObjectsLeavesNoConflictCopy`,
`TestSwapOfImportedDirectoriesLeavesNoConflictCopy`, `TestSwapBelowARenamedDirectoryLeavesNoConflictCopy`, and the engine's oracle.
