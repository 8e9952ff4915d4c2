# A host found a pruned directory for up to 1 s

- **Case:** history/02. **Found by** the independent check of the request record.
- **Symptom:** an object client deleted the last key of a prefix. A listing omitted the directory, but `stat` still found it, and a create of a file with its name gave `EISDIR`.
- **Cause:** `rmdir` recalls the directory's leases before it is proposed. A prune is a message between shards, so hosts learned of it at their next renewal.
- **Fix:** the leader starts a recall as it applies the prune, before any query can see it. Until that ends, it withholds lookups of the name and listings of the parent, and leases no page of it.
- **Rejected:** a recall before the prune. It needs a step outside the state machine for each directory, during which an import can refill it.
- **Cost:** one call to each host that has cached the directory. If such a host is paused, those lookups and listings wait up to 1 s.
- **Not covered:** a leader that fails during the recall. Its successor can answer up to 0.4 s before the last directory lease ends.
- **Test:** `TestPrunedDirectoryIsNotFoundOnceAnotherHostHasMissedIt`.
