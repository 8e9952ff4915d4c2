# A restart before the finalization dropped the waiting `chown` of an NFS file

- **Found by** an independent tester (a model).
- **Symptom:** root changed the owner during an NFS rewrite, and the rolling upgrade ran before the `close`. The new
  content kept the former owner.
- **Cause:** version 4 applies the change only to a save with the id of its overwrite, which the takeover had lost.
- **Fix:** while the cluster acts in version 4, the shard's leader adds that id to the save of the same NFS host before
  it proposes it. The effect of the command is unchanged.
- **Cost:** one local read for each NFS save until the finalization.
- **Limit:** a leader that still has the previous release drops the change.
- **Test:** `TestSaveOfAnNFSHostGetsItsLostOverwriteIDInClusterVersion4` covers the id and the command. The restart needs
  the previous binary, and was run only by the tester's script.
