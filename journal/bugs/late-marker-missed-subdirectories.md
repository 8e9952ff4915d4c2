# A late private marker missed the uploads in subdirectories

- **Found by** an independent tester (a model), with one gateway's clock 5 s behind. Reading the code showed the case with equal clocks.
- **Symptom:** 10 of 40 uploads that followed a `0700` marker, and were imported before it, stayed `root 0644`.
- **Causes:**
  - The correction entered only subdirectories whose ctime followed the marker. That time comes late, and from another shard's clock. It does not change at all for an upload two levels down.
  - Each shard compared the marker's time, on the importer's clock, with times of its own.
- **Fix** (cluster version 5): a restriction enters every resident or recently evicted subdirectory that inherits, one background command for each. A message to another shard has the sender's time.
  A receiver whose clock is behind moves the marker's time back. One whose clock is ahead cannot tell that from a slow message, so it widens the interval in which a key gets the narrower permissions.
- **Result:** 0 of 40 uploads stay open, with the clock 5 s behind and 20 s ahead.
- **Cost:** one command for each such directory, when an object client restricts a marker or changes its owner. With a clock 20 s ahead, 10 of 32 files from 15 s before the marker still get its narrower permissions and its owner.
- **Regression,** found by an independent tester (a model): a new owner also counted as a restriction, so old private subdirectories and replaced files passed to that owner.
  The correction no longer enters a subdirectory that the marker would expose, since that one keeps its permissions with punctual events too.
- **Open,** by reading: the correction misses an upload that a former leader with a slower clock has dated, or that lies below a subdirectory whose entry was evicted over a minute before the marker.
  It can also miss one whose import is in progress in an unchanged subdirectory. The first needs the store's time in each entry, and the second a load of every evicted page of the tree.
- **Tests:** `TestLateMarkerRestrictsLaterUploadsAtEachDepthAndOnEachClock`, `TestLateMarkerWithAnotherOwnerLeavesOlderPrivateSubdirectories`, `TestKnownBugLateMarkerMissesAnUploadThatAFormerLeaderWithASlowerClockHasDated`.
