# An open without a read excused the loss of unread content

- **Found by** an independent tester (a model).
- **Symptom:** `rsync --whole-file`, or any process that opened a file and read nothing, replaced a PUT or removed another host's unexported save without a retained copy.
- **Cause:** the table of reads recorded the first read-only open as a read, because the page cache can hide the reads.
- **Fix:** an open has its own kind of record. It still makes its process a stale reader of later PUTs, but entitles it to nothing. Only a READ request does.
  So that this request arrives, the mount no longer fills the page cache at the open of a recent PUT (15 minutes) or save (5 s).
- **Rejected:** to mark the open like an inherited descriptor. That counts as a forgotten read, so each consumer that reads and unlinks a PUT would leave a copy.
  To drop the cached pages at each process's first open. That costs each reader of a popular file a round trip.
- **Cost:** one more FUSE request for the first read of a recent small file. A process whose read the page cache has served, as in `cat f; sed -i ... f`, leaves a needless retained copy of a PUT within its race window.
- **Tests:** `TestOpenWithoutAReadExcusesNoRemoval`, `TestOpenWithoutAReadExcusesNoReplacementOfAPut`, `TestOpenProtectsLaterContentButIsNoRead`.
