# `sync` returned early for a directory that had just been emptied

- **Case:** procedures/12, procedures/13. **Found by** the independent test of the operator's procedures.
- **Symptom:** after `sync`, the mount lacked a new key of that prefix, or the bucket lacked the directory's marker.
- **Cause:** the periodic empty check pruned the directory after its parent's comparison, or created the marker after the call.
- **Fix:** the final listing imports each key that has no base. The walk runs the pending check of each empty directory, and waits for its marker.
- **Second fix** (history/01, from the independent check of the request record): the ancestors of a pruned directory stayed for 2 s each after `sync`. The walk now also checks each ancestor that a removal empties.
- **Cost:** one more query for each key, and one commit and one query for each empty directory.
- **Related:** [a `recover` within those 2 s](recovery-of-emptied-directory.md).
- **Tests:** `TestSyncImportsKeyThatItsWalkHasMissed`, `TestSyncRemovesTheAncestorsOfADeletedKey`, `TestSyncExportsTheMarkerOfAnEmptiedDirectory`.
