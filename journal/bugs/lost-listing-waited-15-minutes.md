# A listing that the store had lost waited for 15 minutes

Found by an independent tester (a model). For 15 s the store accepted listings and never answered them. Calls then failed for up to 76 s after the fault, and 178 checks for lost events still waited.

The second attempt of a listing has 15 minutes, because S3 can need minutes to skip millions of delete markers. Later lookups of that directory queued behind it. Nothing tells a lost request from a slow one, so a shorter timeout would fail such directories for good.

The long attempt now stays, and one of 4 s runs beside it every 8 s. The first answer wins. A listing that is really slow costs one more request in each such interval.

Test: `TestListingThatTheStoreHasLostIsAnsweredByALaterAttempt`.
