# A PUT on a hard link dropped the racing save

Case: programs/17. Found by the independent test of file programs.

**Symptom.** A program took `link(report, report.lock)` as its lock and rewrote `report`, while a PUT of `report` was imported. The save went only to `report.lock`, which the program then removed.

**Cause.** The PUT gives its name a new inode, and all handles stay with the other names. So the save met no race.

**Fix.** A save carries the name that its handle opened. If the inode has had a separation since, and that name no longer has it, the writes become a conflict copy of that name.
They do so also if the same host has removed the other names.

**Cost.** Each save carries one more name. After a separation, a handle whose own name was renamed or removed also saves to a conflict copy.

**Tests.** `TestSaveThroughSeparatedNameBecomesConflictCopy`. `TestPutOnHardLinkLeavesTheLockWithItsName` expected the edit in the other name, and now expects the copy.
