# A hard link that was made again during its export kept the old object

Case: sync/01. Found by the independent test of synchronization.

**Symptom.** `ln report latest`, and during its export `rm latest`, a save of `report` and `ln` again. The two sides differed permanently.

**Cause.** Each link started at `Change` 1, so the export of the first link passed for that of the second.

**Fix.** A link takes the `Change` of its source. Other names also keep their extents when only attributes change.

**Cost.** None was measured.

**Test.** `TestLinkThatIsMadeAgainDuringItsExportGetsTheNewContent`.
