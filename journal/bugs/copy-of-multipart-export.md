# A copy in place of a large save made a conflict copy

Found by the `race-variants` workload of `duplexfs verify`, in each of its first four runs.

**Symptom.** A scanner copied an object of over 8 MiB onto itself just after its export. The directory then had the same bytes twice.

**Cause.** Equal bytes rule a race out, but only equal ETags counted. The copy of a multipart object has another ETag.

**Fix.** Before a version of the same size counts as racing, the gateway compares all its bytes with the export. A failed read keeps both.

**Cost.** Two GETs per MiB up to the first difference. Files above 64 MiB are not compared, and still get the copy.

**Tests.** `TestCopyOfMultipartExportWithinItsRaceWindowLeavesNoConflictCopy`, `TestVariantsOfRacesKeepTheConflictRule`.
