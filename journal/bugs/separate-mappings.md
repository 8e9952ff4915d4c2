# LMDB lost commits although the losing edit failed

**Problem.** With `EIO` for an edit that loses a race, two LMDB writers on a default mount still lost 1 to 8 of 300 acknowledged commits, in 5 of 8 runs.
Some of those runs also opened the database [too early](../decisions/shared-opens.md). A test with a fixed order lost one commit in 4 of 4 runs.

**Cause.** LMDB keeps its last transaction's number in `lock.mdb`, a shared mapping that it never saves. A later process maps the saved, older number, and opens the newest `data.mdb`.
It picks the older meta page, and overwrites the last commit. Its save starts from the newest revision, so it wins, and the process that was right gets the error.

| Attempt | Result |
|---|---|
| Fail the page fault of a second mapper | Also stops programs that share a mapping under locks. Not built |
| Fail the edit of a process that holds no exclusive lock, if another has unsaved stores in a file that it has mapped | No effect: each LMDB process holds an exclusive lock on the byte of its process id for ever |
| Fail it if that other process has saved the edited file since it last saved the mapped one, unless the editor locks the edited file or all of any file | The loss remained if the first writer ended before the second one's first edit |
| Also evaluate that at the open, and keep the result until the mapping advances | Chosen. No loss in the tests |

SQLite's WAL mode is not affected, because each of its unlocks saves the mapping.

**Limits.** It is a guard, not a proof. It covers one host. With `MDB_WRITEMAP` the edit is a store, so a write-back makes the same check: the stores become a conflict copy, and each `msync` fails. A program that locks records of a mapped index, and syncs an unlocked data file
before it unlocks, can make a concurrent writer of that file fail.
