# `locks break` fenced the wrong host, and too early

- **Cases:** tools/16, tools/05. **Found by** the independent test of the operator's tools.
- **Symptoms:** during a large directory move, locks and conflicts were listed under former paths, and a break fenced a host with no lock at the path.
  After a break, the former holder read old bytes for up to 2.5 s while another host held the lock.
- **Causes:** paths came from stored prefixes, which the walk of a move updates late. The break ended a lease before the time up to which its host may trust it.
- **Fix:** the command builds each path from the locations of the ancestors. A break makes the lease's home refuse renewals, and ends the lease one period later.
  The refusal is replicated, so the lease also ends if the command is interrupted.
- **Cost:** a break takes one lease period, during which the holder keeps its locks. A listing sends one query per distinct ancestor.
- **Tests:** `TestLocksAndConflictsHaveTheirCurrentPathsDuringAMove`, `TestFormerHolderCannotReadOnceItsLockIsBroken`.
