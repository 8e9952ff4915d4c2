# Open finds of the independent tests of cluster version 4

Four testers who had not written the code worked from the contract. Their record checks covered 12 runs, 192,224 operations and 244 faults, without a violation. In three runs the final
comparison took over 60 s on a loaded machine, so those do not show P3. Their scripts found about 30 other bugs, most of them exposures through permissions. The last ones were:

| Steps | State |
|---|---|
| A reader of a temporary file that lost its rename reads the private winner, or gets a needless `EIO` | [Fixed](access-across-an-import.md) |
| `chown` during an unsaved truncation | [Fixed](permissions-during-a-truncation.md) |
| `--shared-opens`: `O_TRUNC` of an empty file under a lock on another file made later writes a conflict copy | Fixed. That handle had nothing to save, so no unlock ended its rewrite |
| A process's POSIX locks through descriptors from before and after a change of `st_ino` conflict | [Chosen](../decisions/host-inode-numbers.md). The contract does not provide for it |

One result follows from the contract and is worse than before: a lock holder empties a queue with `open(O_TRUNC)`, keeps the descriptor and unlocks. The next holder reads the old queue,
because an unlock never saves a rewrite. With `fsync` or `close` before the unlock it is right.
