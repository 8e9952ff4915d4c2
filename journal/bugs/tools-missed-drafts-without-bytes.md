# The tools missed an NFS truncation, an empty file, and a lost draft

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After `ftruncate(fd, 0)` over NFS, `sync` and `drain` succeeded, and `recover` brought the old content back without a word | A draft without bytes was skipped | A draft that empties its file counts, and the report of a recovery names it |
| `recover` dropped a new, empty file that an NFS host had open | Only a closed create was published | The report names it |
| `recover --audit-logs` exited with 0 although only the lost gateways had a synced NFS write | A draft had no audit record | It has one, `durable write` |

**Rejected:** failing `sync` and `drain` for an open, empty file. Linux sends nothing for its `fsync`, so it equals each
held lock file. Publishing it in a recovery, which would put the placeholder of any running `cp` into the bucket.

**Cost:** one audit record for each NFS commit. `recover` exits with 1 if an NFS host holds a lock file that it has created.

**Tests:** `TestToolsNameATruncationAndAnEmptyFileOfAnNFSHost`, `TestAuditLogsNameADraftThatOnlyTheLostGatewaysHad`.
