# A PUT was dropped while its object was moved away and back

Case: record/05. Found by the independent check of the request record.

**Symptom.** A program renamed the object `doc` to `doc.work`, a client wrote `doc`, and the program edited `doc.work` and renamed it back. The PUT got no conflict copy.

**Cause.** Only a create or the open of an edit began a file write. Both followed the PUT, although the temporary file had existed since the first rename.

**Fix.** The first rename or link of imported content stamps it. If a later rename replaces an object write that is not known to precede that stamp, and
that the process has not read, the object becomes a conflict copy.

**Rejected.** Ordering against the import of the file makes a copy for each sequential `mv` of an edited object over a newer one.

**Remaining.** The rename of a directory stamps none of its files. A program that later moves one of them over a PUT under the old prefix replaces it.

**Cost.** About 30 bytes for each renamed object, and a second reading of the clocks in some renames. A deliberate `mv` of such a file over a newer PUT leaves a copy, at any age.

**Tests.** `TestObjectThatIsMovedAwayAndBackKeepsPutToItsFormerName`, `TestSwapOfObjectsLeavesNoConflictCopy`, and the engine's oracle.
