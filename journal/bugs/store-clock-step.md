# A step of the store's clock hid a racing PUT

Case: K1. Found by `duplexfs verify`, seed 42006.

**Symptom.** The store's clock stepped ahead between an export and a racing PUT whose event was late. The save got no conflict copy.

**Cause.** The difference of two timestamps of the store ruled the race out.

**Fix.** The leader sends a HEAD 2.25, 5 and 10 s after each export, by its boot clock, and commits the age at which the export was still current. Only that
age excuses a PUT of up to 8 MiB. The pending checks are a durable index, so a new leader continues them. A larger PUT needs all three checks, and then both the
store's timestamps and the leader's boot clock must rule the race out. After a leader change the timestamps must do so by 15 minutes.

**Remaining.** For a PUT above 8 MiB that takes over 10 s: a step ahead that is undone before the import, or one of more than 15 minutes.

**Cost.** Up to 3 HEAD requests and 3 batched commits per export. A PUT between the end of its window and the next check leaves a needless copy. Throughput was not measured.

**Tests.** `TestStepOfStoreClockDoesNotHideRacingPut`, `TestLargePutAfterItsRaceWindowLeavesNoConflictCopy`, `TestNewLeaderFinishesTheConfirmationsOfASave`,
and `TestRandomSchedulesWithClockStepsKeepTheRaceRule` in the engine.
