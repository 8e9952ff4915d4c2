# A rename that lost to a PUT took its lock to the conflict copy

- **Case:** hosts/09. **Found by** the independent test of programs on the mount.
- **Symptom:** a program locked a temporary file, and renamed it over a document after a PUT of that. Another host then got an exclusive lock on the document.
- **Cause:** the renamed inode went to the name of the conflict copy, with its locks.
- **Fix:** a locked inode takes the name and the winner's content, and only its own content becomes the copy (`locked_rename.go`). An import just after the rename does the same.
  If the winner's permissions are narrower, the old handles do not reach that content.
- **Rejected:** to keep the locks in force from the copy in every case. A request that was already queued on the replaced inode would get it, and its check of the inode number would pass.
- **Fix, for a source with hard links:** its inode must keep its content, so its locks cover the name from the copy. A winner with a lock or a waiter also moves to a new inode, so that the check fails.
- **Limit:** a winner that has never been saved keeps its inode, because its creator's first save needs it. That takes a PUT, an unlink and a create between the source's creation and its rename:
  `TestKnownBugNeverSavedWinnerOfALockedRenameKeepsItsHolder`.
- **Fix, for a lock after the rename** (ledger/03, found by the independent check of a ledger's requests)**:** a program kept the descriptor of an unlocked file, and its later locks were those of the conflict copy.
  The renaming host marks its open handles of the file, and their locks fail with `EIO` until the file has the target name.
- **Regressions,** found by the independent test of the lock changes: the mark also failed handles of another hard link (lock-changes/01), so a handle whose opened name still has the file is exempt.
  The winner's import still named its old inode, so a stale reader's unlink dropped the PUT (lock-changes/03). The import now moves with the content. Tests: `test/locks/locked_rename_test.go`.
- **Not done:** to give every open loser the name, as a locked one gets it. The kernel reports a `close` late, so an ordinary save by rename would now and then take the name from the winner's handles.
  Other hosts' handles of the temporary file are not marked: `TestKnownBugOtherHostLocksTheCopyOfARenameThatLost`.
- **Cost:** other hosts' open handles of the winner lose its name, as after any rename over it, so their saves become conflict copies.
- **Tests:** `test/locks/locked_rename_test.go`.
