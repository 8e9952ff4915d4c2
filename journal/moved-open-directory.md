# Open files and directories kept their location after another host's rename

- **Case:** locks/13, locks/14, locks/20. **Found by** the independent test of the locks.
- **Symptom:** `..` named the old parent, so the wrong file was written. `fchmod`, `fgetxattr` and a reopen gave `ENOENT`.
- **Cause:** the kernel resolves `..` from its own entry. The mount used a node's first location, whose forwarding record ends.
- **Fix:** an open file uses its handle's location, and a directory is located through its own shard (`LocateDirectory`). The kernel asks for a directory's attributes before it
  resolves `..`. If it has moved, the mount walks the new path before that reply, which moves the kernel's entry.
- **Not done:** `getcwd` makes no request. The walk needs the mount's own permission for the new path, and ends after 2 s. A program's own lookup of the new path still gets `ESTALE` during
  another rename (known/01): the kernel only tries that mutex, and a walk by the mount would wait for the program's lookup.
- **Cost:** two requests for each directory of the new path, once.
- **Tests:** `TestParentOfAWorkingDirectoryFollowsAnotherHostsMove`, `TestFchmodFollowsADirectoryToAnotherParent`, `TestIdleDescriptorsFollowAnotherHostsRename`.
