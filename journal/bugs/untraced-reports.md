# Reports that nobody has traced (open)

None has a test yet.

| Found by | Report | What was tried |
|---|---|---|
| The differential test with `--emulate-ring-defect`, seed 75 | The unlock of a record failed with `EIO` where the model expects success, beside an unsaved write through another descriptor. It showed in 2 of 2 runs, and not without that flag. | Nothing. No earlier release was compared. |
| An independent tester (a model), recorder seed 930204 on 5eb57e7a or f088d08c | An NFS holder's write, `ftruncate` and `fsync` succeeded, the write went to a conflict copy, and the next holder read the old content. The host had changed its gateway twice, and one gateway was paused. The next holder got the lock 2.0 s after an earlier release, which equals `claimTimeout`. | It is the second such report, and came after five causes had been fixed. It did not repeat in over 300 targeted changes of the gateway. |
| The same recorder, 6 of 33 seeds | A new file lacked the metadata of a former file of its name. | Another tester read such cases as names that another host had vacated, where that is the rule. These six were not examined. |
| The same recorder, once | Appends that had failed with `EIO` were in both the file and a conflict copy. | Nothing. |
| `bench soak --load 0.01 --duration 20m` on 8b54eb0e | It had no violation and no failed operation, but failed because one gateway's heap grew by 135 MiB, with a tolerance of 64. Its minimums were 98, 152, 192, 287, 306, 344, 327 and 333 MiB. | Nothing. The last three suggest a cache that filled late, but no profile was taken. |
| The same recorder, 4 of about 40 runs with gateways that evict, all at a load average of up to 700 | The sides converged only after 62 to 95 s. | Nothing. The logs show lost leaderships and unreachable nodes without a fault. |
