# Open files and directories kept their location after another host's rename

- **Case:** locks/13, locks/14, locks/20, known/01 (K9). **Found by** the independent test of the locks.
- **Symptom:** `..` named the old parent, so the wrong file was written. `fchmod`, `fgetxattr` and a reopen gave `ENOENT`.
- **Cause:** the kernel resolves `..` from its own entry. The mount used a node's first location, whose forwarding record ends.
- **Fix:** an open file uses its handle's location, and a directory is located through its own shard (`LocateDirectory`). The kernel asks for a directory's attributes before it
  resolves `..`. If it has moved, the mount walks the new path before that reply, which moves the kernel's entry.
- **Not done:** `getcwd` makes no request. The walk needs the mount's own permission for the new path, and ends after 2 s.
- **known/01 (K9), in part:** a program's own lookup of the new path got `ESTALE` during another rename, because the kernel only tries its rename mutex. That reply now waits for 20 ms without a rename between directories,
  for at most 0.5 s. Meanwhile each thread that has finished one waits in its next lookup, which precedes the mutex. Beside a loop of renames by path, `ESTALE` fell from 34 of 40 lookups to 0 of 120.
- **known/01, the rest:** that did not cover the caller's own rename, a caller that runs over 20 ms after the reply, a loop of `mv` processes, or `renameat` with plain names, which takes the mutex before any request.
  After a failed move the kernel releases the caller's locks and repeats the call once. The mount now invalidates the new parent's attributes, so that this retry begins with a request that holds no lock.
  That request waits while the mount walks the new path until the move succeeds. The parents of a delayed rename are invalidated too, so the next `renameat` waits in a GETATTR.
  With a round trip of 2 ms, `ESTALE` fell from 40 to 0 of 40 lookups beside `renameat`, and from 28 to 0 of 40 beside `mv`.
- **Rejected:** a second node for the directory. It would need no mutex, but the first would keep its old `..` for ever. A walk in the background can wait for a lock that the caller holds.
- **Limits:** the walk's permission and its 2 s. If another thread fetches the parent's attributes just before a retry that starts at that parent, the retry only waits for a gap again.
- **Cost:** two requests for each directory of the new path, once. For a moved directory that is in use, the waits above, and the caller's next request took 16 ms instead of 3 ms.
- **Tests:** `TestMovedDirectoryIsFoundDuringRenamesByPath`, `...ByDescriptor` and `...ByNewProcesses`, which permit no failure, `TestRenameFindsAMovedDirectoryThatIsInUse`,
  `TestParentOfAWorkingDirectoryFollowsAnotherHostsMove`, `TestFchmodFollowsADirectoryToAnotherParent`, `TestIdleDescriptorsFollowAnotherHostsRename`.
