# A host's crash lost its report of a lookup

Case: K23, from the project's own analysis. [stale-feed.md](stale-feed.md#lost-events-healed-late-under-load) has its other part.

**Symptom.** Read from the code: a lost event healed only with the next scan, if the host that had listed the directory crashed within 1 s.

**Cause.** A host reports the listings and lookups that it answers from a page after 1 s.

**Fix.** The gateway schedules the check itself when it leases a page that has a whole directory.

**Remaining.** A lookup from a partial page still depends on the report. The next lookup of that name by any host schedules the check.

**Cost.** At most one listing per 40 s of each such directory, also if the host only looks a name up.

**Test.** `TestPageOfWholeDirectorySchedulesItsCheck`. No test runs the case on real processes.
