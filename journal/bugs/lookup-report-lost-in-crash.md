# A host's crash lost its report of a lookup

Case: K23, from the project's own analysis. [stale-feed.md](../decisions/stale-feed.md#lost-events-healed-late-under-load) has its other part.

**Symptom.** Read from the code: a lost event healed only with the next scan, if the host that had listed the directory crashed within 1 s.

**Cause.** A host reports the listings and lookups that it answers from a page after 1 s.

**Fix.** The gateway schedules the check itself when it leases a page. The first fix left out partial pages. Now each page schedules the check of its directory, and an unlisted directory has no pages.

**Cost.** At most one listing per 40 s of each such directory, also if the host only looks a name up. A lookup in an unlisted directory always takes a round trip.

**Tests.** `TestPageOfWholeDirectorySchedulesItsCheck`, `TestPartialPageSchedulesTheCheckOfItsDirectory`. No test runs the case on real processes.
