# Other code overlooked a change of permissions that waited for a save

**Found by** an independent tester (a model), in six cases. Five were regressions of [the wait itself](waiting-permissions-were-dropped.md).

| Symptom | Cause | Fix |
|---|---|---|
| `recover` panicked in each run, and left the shards suspended | It took each row of the provisional index for a provisional entry | It abandons the overwrite as the end of a lease does, and exports the result |
| After the kill of `cmd > f`, a `chown` waited for the whole lease, and nobody could read the file | Only a conflict copy ended the wait | A handle whose overwrite no save will end withdraws it. The entry keeps its id for a change that is still on its way |
| `drain` succeeded, and a second site had the former owner | No tool knew of the wait | Another program's waiting change is listed with the drafts |
| A mount of version 4 admitted the former owner | It skips the second set of permissions | Another program's change does not wait while such a mount is connected to the shard's leader |
| A `chmod` waited a lease for a host that had been unmounted | Its closed connection counted as silent | A host without a lease has no overwrite |
| `conflicts resolve`, and a PUT after an unlink, restored the former owner | They read the stored permissions | They read the shown ones |

**Rejected:** a nil check alone in `recover`, which reverts the change. Exporting the new owner at once, which gives it the overwritten bytes at a second site.
Sending an old mount the intersection of both sets, which needs a change to every reply with a stat ([done later](earlier-mount-during-a-waiting-chown.md)).

**Cost:** one request when an overwrite with a waiting change is given up. The kept id pins its entry until the next rewrite. `status` reads each provisional entry.

**Limits:** [the export now states the change](waiting-chown-lost-with-the-cluster.md), which replaces the third row. Beside a mount of version 4, a foreign widening exposes the overwritten bytes, as in that version.

**Tests:** `TestRecoveryAppliesAChownThatWaitsForAnOverwrite`, `TestWithdrawnOverwriteKeepsNoChangeWaiting`, `TestChownOfAnotherProgramAppliesOnceABareTruncationIsKilled`,
`TestWideningDoesNotWaitForAnUnmountedHost`, `TestResolutionKeepsAChownThatWaitsForAnOverwrite`. The case of the old mount needs the previous binary, and was run only by the tester's script.
