# An orphan was not fenced if its adopter had taken a lock

locks/28 and part of K16, found by the independent test of locks and in the documented limits. The orphan of an expired holder overwrote the next holder's save.

**Cause.** A holder kept a marker that it had inherited, so its orphan had the marker of the adopter.

**Fix.** Each holder gets its own marker, which also names the one that it replaced. Marking skips orphans of other trees. An orphan with the holder's marker counts in any control group.

An orphan that was adopted before the holder's first lock has no such marker, and is still recognized only by its session and control group.

**Cost.** One walk of its descendants at the first lock of each process. The time was not measured.

**Tests.** `TestExpiredHoldersThatProcHidesAreFenced`. `TestOrphanOfSubreaperMayDescendFromMarkedProcess` checks the marker, but no test moves a process to another control group.
