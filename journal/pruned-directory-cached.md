# A host finds a pruned directory for up to 1 s

- **Case:** history/02. **Found by** the independent check of the request record. It stays open, and no fix was built.
- **Symptom:** an object client deletes the last key of a prefix. A listing omits the directory, but `stat` still finds it, and a create of a file with its name gives `EISDIR`.
- **Cause:** `rmdir` recalls the directory's leases before it is proposed. A prune is a message between shards, so hosts learn of it at their next renewal.
- **Options:** a recall after the prune only shortens the interval. One before it needs a step outside the state machine for each pruned directory, during which an import can refill it,
  and a paused host would delay each by 1 s.
- **Test:** `TestKnownBugPrunedDirectoryIsFoundAfterAListingOmitsIt`.
