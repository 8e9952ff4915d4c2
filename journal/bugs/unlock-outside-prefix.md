# A host could not unlock a file that had left its prefix

guards/04, found by the independent test of permissions. The unlock gave `EACCES`, and the lock outlived its process.

**Cause.** The prefix check also applied to unlocks and cancellations.

**Fix.** Those now apply outside the prefix. They affect only the caller's own lease, and their reply has no attributes.

**Cost.** None counted.

**Test.** `TestPrefixHostUnlocksFileThatWasMovedOut`.
