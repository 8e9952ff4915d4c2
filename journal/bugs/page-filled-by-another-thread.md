# A lock holder read a stale record from a page that another thread had faulted in

- **Case:** locks/29, and a lead of the independent test of ordinary programs, which saw it in 4 of 865 random runs.
- **Symptom:** threads shared one mapping, and each took its own OFD lock on a record. A holder read the record's previous value, and its update became a conflict copy.
  With only that configuration, 9 of 181 runs failed.
- **Cause:** a grant drops the pages, so that the holder's next access is a request. If another thread faults first, the holder makes none: the handle does not advance, and that unlock does not save it.
- **Fix:** each handle remembers the files under whose locks it was used. A READ that fills pages also counts as a use by each thread that now holds a newer lock on one of those,
  if its process has opened or mapped the handle. 0 of 370 runs failed.
- **First use under a lock file:** such a READ asks a gateway once for each lock. If the newer revisions were saved under that lock file, it counts as the holder's use. The test is `TestGuards/page_fill_advances_for_the_holder_of_the_guarding_lock`.
- **Open:** a first use after a save that took no such lock. The requests then equal those of a program whose lock has nothing to do with the mapping.
  In [an experiment](../decisions/requests-that-are-equal.md), an advance gave that program's reader a mix of two revisions, and the unlock would publish its unfinished stores. The stale holder's update is kept as a conflict copy.
- **Cost:** a holder that does not use the mapping this time still advances and saves it, if another thread faults meanwhile. Each such READ visits the threads that hold locks. The time was not measured.
- **Tests:** `TestLockHolderUsesAPageThatAnotherThreadHasFaultedIn`, `TestUnrelatedLockDoesNotAdvanceTheMappingOfAnotherThread`, `TestKnownResidentPageIsStaleUnderAnotherFilesLock`.
