# Samba's open shared another process's handle or pages

- **Cases:** desktop/06, desktop/07. **Found by** the independent test of the mount.
- **Symptom:** a process opened a file with `O_PATH`, and reopened that descriptor through `/proc/self/fd`, as Samba does. Its `fsync` published another writer's bytes too, and that writer's close then replaced its save.
  Its truncation or its stores also cut or mixed the `sendfile` of a reader that had opened the path.
- **Cause:** the lookup of the first call returned the other process's node, and the reopen has no lookup that could get a private one. The mount also took the `O_PATH` descriptor for proof that the caller reopened its own handle.
- **Fix:** only a writable descriptor is such proof. The lookup of an open with `O_PATH` gets a node that is not in use, and reserves it.
  While that process has such a descriptor, the opens of other processes get other nodes. The kernel reports no close of it, so the mount then reads `/proc/PID/fdinfo`.
- **Rejected:** a private node for each such lookup. The next `stat` would replace its entry, which detaches a container's mount on that file.
- **Limits:** the reservation needs a mount that runs as root, and `open` or `openat`. Otherwise, and between two such descriptors of one process, the reopen shares a page cache [like a bind-mounted file](mappings-of-bind-mounted-file.md).
- **Cost:** an `O_PATH` open of a file in use now [detaches a mount on it](../decisions/kernel-limits-of-names-and-locks.md), as any other open does. The next open by another process reads `fdinfo` once. The time was not measured.
- **Open, caused by the fix (mount-changes/05):** each new node for a name unhashes the earlier entry. So the `/proc` link of an `O_PATH` descriptor ends in ` (deleted)` after another process's open, as that of
  any other descriptor does, and so does the `exe` link of a running program after an `O_PATH` open. The reserved node has no handle, so it cannot be reopened after an unlink.
  The shared node had neither effect, but mixed bytes, so the fix stays: `TestKnownBugPathDescriptorLosesItsNameAtAnotherOpen`, `TestKnownBugPathDescriptorCannotReopenAnUnlinkedOpenFile`.
- **Failed attempt (mount-changes/05):** the lookup returned a node in use if the caller's own process had opened it. The reopen after an unlink then worked, and the link still ended in ` (deleted)`.
  But two reopens by one process shared a handle again: `fsync` published `AABB` from two writers, the other's close replaced that save, and a truncation cut a `sendfile` at 4,096 of 300,000 bytes.
  One process of Samba serves all programs of a client, so this was not kept.
- **Changed on purpose:** if a process opens a file with `O_PATH` while it has that file open, the reopen gets its own handle, so disjoint unlocked writes make a conflict copy, as with two opens by path.
  Before, they shared a handle unless the first had written. They still do if both `O_PATH` opens precede both reopens.
- **Tests:** `TestReopensOfPathDescriptorsByOneProcessHaveSeparateHandles`, `TestReopenOfAPathDescriptorDoesNotShareAnotherWritersHandle`, `TestReopenOfAPathDescriptorLeavesAnotherReadersPages`, `TestClosedPathDescriptorReservesNoNode`.
