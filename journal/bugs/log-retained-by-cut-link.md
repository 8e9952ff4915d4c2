# One cut link stopped log truncation

- **Case:** replication/09. **Found by** the independent test of replication.
- **Symptom:** a gateway kept all 100 segments that were written while it could not reach one peer.
- **Cause:** all groups share the log. A follower without its leader never applied its last entries, which retained their segment and every later one.
- **Fix:** a checkpoint appends such entries again once they are 32 segments old.
- **Cost:** at most one copy of a replica's uncommitted entries for each 512 MiB of log.
- **Test:** `TestReplicaWithoutLeaderDoesNotRetainTheLog`. It runs in one process, because real segments would need over 512 MiB of writes.
