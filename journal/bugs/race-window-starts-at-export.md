# A PUT that spanned a delayed export dropped the save

Cases: sync/05, history/07. Found by the independent tests of synchronization and of recorded histories.

**Symptom.** A 7 MiB file was saved twice, so its second export waited 7 s. A PUT of 0.6 s spanned that export, and the save remained only as a noncurrent version.

**Cause.** The race window was counted from the save. An export that started 2 s later had none, although no object client could have seen the save.

**Fix.** The outcome of the export dates the save. [store-clock-step.md](store-clock-step.md) describes how the window ends.

**Cost.** A PUT within the window after a delayed export now leaves a conflict copy. Their number under load was not measured.

**Test.** `TestPutThatSpansDelayedExportKeepsTheSave`. The engine's oracle now asserts the window from the export, also after renames and equal ETags.
