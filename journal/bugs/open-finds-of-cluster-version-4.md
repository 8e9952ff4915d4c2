# Open finds of the independent tests of cluster version 4

Four testers who had not written the code worked from the contract. Their record checks covered 12 runs, 192,224 operations and 244 faults, without a violation. In three runs the final
comparison took over 60 s on a loaded machine, so those do not show P3. Their scripts found about 30 other bugs, most of them exposures through permissions. These remain:

| Steps | Effect | State |
|---|---|---|
| A user has `tmp` open. `mv tmp f` loses to a private PUT. The user locks and reads | It reads the PUT | One attempt: older handles are excluded if the rename crossed directories. That misses the same directory and a late import |
| The same across public directories | `flock` of every older handle gives `EIO`, against "a rename always moves the inode with its locks" | Caused by that attempt. Kept, because it fails closed. Both need the access of each handle's opener checked at its advance |
| `exec 3>f; chown 1001 f; sleep 3; echo new >&3` | The old bytes become a version of 1001 | One attempt, reverted: deferring the change to the save undid later changes and kept setuid |
| `--shared-opens`: `O_TRUNC` of an empty file under a lock on another file; another host writes; a later locked write | It goes to a conflict copy without an error | No attempt. The default mode had the same cause, and ends the truncation at the unlock |
| Descriptors from before and after a change of `st_ino` | A process's POSIX locks conflict with each other | Chosen in `decisions/host-inode-numbers.md`. The contract does not provide for it |

One result follows from the contract and is worse than before: a lock holder empties a queue with `open(O_TRUNC)`, keeps the descriptor and unlocks. The next holder reads the old queue,
because an unlock never saves a rewrite. With `fsync` or `close` before the unlock it is right.
