# A PUT is kept under two conflict names

An independent history checker found 13 such PUTs in 5 runs of `e4fef75` with 71 faults, and 20 needless conflict copies of initial PUTs. No content was lost.
I read its logs, and repeated one run with a log line at each verdict.

| Cases | Cause | Result |
|---|---|---|
| 2 duplicates: two copies beside one name | A stale reader's write made the copy, and only its entry recorded that. The API then deleted that entry, which uncovered the older row of the vacant name for the next stale reader | Fixed |
| 11 duplicates: a copy at a former path, and the object where a program had moved it | The contract prescribes it: a PUT that overlaps a temporary file is kept "whatever happens to either name in between". Told apart by their names and causes; no schedule was traced | No bug |
| 2 initial PUTs, with hard links | A process read the file through a link. Its save reached the other name, whose import index it had never seen | Fixed: a read of the inode counts |
| 18 initial PUTs, with renames (7 of 7 traced) | A file was opened for an edit 0.3 to 4 s after a PUT to another shard, and moved to that PUT's former name after a leader had changed. Only the boot clocks of the former leaders ordered the two | The contract counts an unproven order as a race |

**The first fix.** Three records remember an object write: the name, the inode that has left it, and the key. Each had a flag for its copy, and each new path had to pass that on.
A directory now has one row for each such copy, by version. It counts only while the copy is unchanged under its name, so a user who removes a copy cannot thereby lose the PUT later.
The row expires with those of vacant names, after a day or two. It costs one lookup and one row for each conflict copy of an object, and nothing otherwise.

**Rejected for the last row:** a retained copy instead. If the PUT did overlap the edit, the contract requires a copy beside the file.

`test/contract/backup_saves_test.go` has both tests, and both failed before.
