# A host found a pruned directory for up to 1 s

- **Case:** history/02. **Found by** the independent check of the request record.
- **Symptom:** an object client deleted the last key of a prefix. A listing omitted the directory, but `stat` still found it, and a create of a file with its name gave `EISDIR`.
- **Cause:** `rmdir` recalls the directory's leases before it is proposed. A prune is a message between shards, so hosts learned of it at their next renewal.
- **Fix:** the leader starts a recall as it applies the prune, before any query can see it. Until that ends, it withholds lookups of the name and listings of the parent, and leases no page of it.
- **Rejected:** a recall before the prune. It needs a step outside the state machine for each directory, during which an import can refill it.
- **Cost:** one call to each host that has cached the directory. If such a host is paused, those lookups and listings wait up to 1 s.
- **Test:** `TestPrunedDirectoryIsNotFoundOnceAnotherHostHasMissedIt`.

## After a change of leader

- **Found by** reading the code for a tester's lost report that a host saw old state for about 1 s during a rolling
  upgrade. Whether this was that case is unknown.
- **Cause:** the recall was in the leader's memory. A restart hands a shard over in milliseconds, so the successor
  answered up to 0.9 s before the last lease ended, and the old leader released the answers that it had withheld. The
  recall of a directory that a rename replaces delayed only that rename's reply, and not even that after a retry.
- **Fix:** both kinds of removal store a row until their recall has ended, and a new leader repeats those recalls.
- **Rejected:** to withhold all absent names for the first second of a term, which would delay every create.
- **Cost:** one row, and one command for the recalls of 100 ms. The rename of a directory makes one more call.
- **Test:** `TestReplacedDirectoryIsNotFoundOnceAnotherHostHasSeenItsSuccessor`. Before the fix it failed in 3 of 3 runs
  with a change of leader, and in 1 of 3 without.
