# A stale reader dropped a PUT by replacing its directory

- **Case:** clients/22 = core/03. **Found by** the independent tests of the clients and of the core.
- **Symptom:** a process read `d/f`, a PUT landed, and the process put another directory at `d`. The PUT got no conflict copy.
- **Cause:** the last object write of a name moves with its directory, and the export compared the key's last import only with the start of the new file.
- **Fix:** the read history keeps the import index of each path. A create, link or rename stores it in the entry. Before a directory rename the mount lists
  the parts of the source that will get paths which the process has read, and stores it in those files. The first export to the key makes a copy unless the index is that of the last import.
  Indexes of two shards have no order, so only equality counts. `LastImport.IsDetached` spares the readers of the replacing file, who see no index.
- **Cost:** such a rename makes one commit for each file that the process has read below the target. Other renames make none. After a restart of the mount
  a process that had read over 20,000 files counts as having read every path. Not measured.
- **Large trees:** the first fix reported only 4,096 entries for such a process, and dropped the PUTs of the others. The rename now says that it has left entries out, and the walk of the move
  marks every file as read. Without the limit, each directory rename of that process would take time in proportion to the tree.
- **Tests:** `TestStaleReaderThatReplacesDirectoryKeepsThePut`, `TestCurrentReaderThatReplacesDirectoryLeavesNoConflictCopy`,
  `TestReaderWithIncompleteLogThatReplacesLargeDirectoryKeepsThePut`.
