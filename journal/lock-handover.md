# Handover of a contended lock

Six hosts each loop over open, `flock`, read, write 4 KiB, `fsync` and close on one file. Three runs on a loaded machine, data on tmpfs: 250 to 302 edits/s.

| Step, while the lock is held | Median |
|---|---|
| read | 0.18-0.19 ms |
| write | 0.11-0.12 ms |
| `fsync`: one commit | 0.93-0.96 ms |
| close | 0.09-0.12 ms |
| From close to the next host's grant: one commit | 1.38-1.52 ms |

The waiter is already queued and has a call pending, and the grant carries the content. Nothing polls, and no call to a gateway can be removed:
the two commits are 85% of the cycle.

Not built:

- **Unlock with the save.** `fsync` cannot know that a close follows. A program that unlocks without `fsync` already gets one commit for both.
- **Grant before the unlock commits.** It would hide one commit. After a leader change the next host would hold a lock for which the log still
  has it waiting, so its saves and its unlock would need new rules on the path that P5 depends on.
