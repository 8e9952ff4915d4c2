# A sequential PUT after an upgrade made a conflict copy

Case: upgrade/05. Found by the independent test of upgrades.

**Symptom.** After an upgrade from cluster version 2, each PUT within 15 minutes of a save of the earlier release made that save a conflict copy. So did a PUT of over 8 MiB after any leader change.

**Cause.** No confirmation covers those PUTs, so the boot clock must verify the store's timestamps, and the clock of the save had ended with its term.

**Fix.** A save of an earlier term was visible when the current term began, so the boot clock counts from then. It has no cost.

**Rejected.** Trusting the timestamps for old saves would drop one after a step of the store's clock.

**Remaining.** A PUT that lands while the gateways are stopped, or within its window after their start, still leaves a copy of such a save.

**Test.** `TestLargePutAfterRestartLeavesNoConflictCopy`.
