# The creator of an NFS temporary file read it as empty after its child had filled it

- **Found by** an independent tester (a model). The previous release did not have it.
- **Cause:** no truncating open joined another view any more, so `cp source $tmp` wrote a sibling of the `mkstemp` descriptor.
- **Fix:** a write-only open joins a never-saved file that its user has created read-write with `O_EXCL`. A second one does so only after a commit, so concurrent children stay apart.
- **Rejected:** advancing the creator's view. Linux would answer its read from the cached size.
- **Cost:** Linux hides the child's close, so other hosts get the content at the creator's close or rename, as in the previous release. A tester showed that a leaked descriptor prolongs that. Publishing at the child's commit would publish half of its writes.
- **Limit:** a child that has flushed a part looks like one that has closed.
- **Tests:** `TestCreatorReadsWhatItsChildHasWrittenToATemporaryFile`, `TestConcurrentWritersOfATemporaryFileDoNotMix`.
